# The node plugin has no token, neither of Bulkhead nor of Kubernetes.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: bulkhead-node
  namespace: bulkhead
spec:
  selector:
    matchLabels: {app: bulkhead-node}
  template:
    metadata:
      labels: {app: bulkhead-node}
    spec:
      automountServiceAccountToken: false
      hostNetwork: true  # The kernel's NBD client answers only there.
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      containers:
        - name: plugin
          image: bulkhead-csi
          args: [--config, /etc/bulkhead/csi/config.toml]
          env:
            - {name: CSI_ENDPOINT, value: "unix:///var/lib/kubelet/plugins/bulkhead.csi/csi.sock"}
          securityContext: {privileged: true}
          terminationMessagePolicy: FallbackToLogsOnError
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/bulkhead/csi, readOnly: true}
            - {name: agent, mountPath: /run/bulkhead}
            - {name: devices, mountPath: /dev}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
      volumes:
        - {name: config, hostPath: {path: /etc/bulkhead/csi, type: Directory}}
        - {name: agent, hostPath: {path: /run/bulkhead, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
