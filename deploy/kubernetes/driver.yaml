apiVersion: v1
kind: Namespace
metadata:
  name: bulkhead
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: bulkhead.csi
spec:
  attachRequired: true
  fsGroupPolicy: File
  storageCapacity: true
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: bulkhead
provisioner: bulkhead.csi
allowVolumeExpansion: true
volumeBindingMode: WaitForFirstConsumer
