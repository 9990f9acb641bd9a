# Apply with `kubectl apply -k`. See docs/using/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [driver.yaml, controller.yaml, node.yaml]
images:
  - name: bulkhead-csi
    newName: localhost/bulkhead-csi  # Or your registry's name for it.
    newTag: "0.5.1"
