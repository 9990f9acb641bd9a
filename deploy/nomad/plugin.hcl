# Runs the host's `bulkhead csi`. Start it once with -var type=node and once with -var type=controller.
# See docs/using/kubernetes.md#nomad.
variable "type" {
  type = string
}

variable "data_directory" {
  description = "The data_dir of the Nomad clients"
  default     = "/opt/nomad/data"
}

variable "node_pool" {
  default = "default"
}

job "bulkhead" {
  id        = "bulkhead-${var.type}"
  name      = "bulkhead-${var.type}"
  type      = "system"
  node_pool = var.node_pool

  task "plugin" {
    driver = "raw_exec"

    config {
      command = "bulkhead"
      args    = ["csi", "--config", "/etc/bulkhead/csi/${var.type}.toml"]
    }

    csi_plugin {
      id   = "bulkhead"
      type = var.type
      # The plugin runs outside a container, so it needs the host's paths.
      stage_publish_base_dir = "${var.data_directory}/client/csi/${var.type}/bulkhead"
    }
  }
}
