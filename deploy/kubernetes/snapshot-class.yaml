# Needs the custom resources and the snapshot controller of Kubernetes' external-snapshotter.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: bulkhead
driver: bulkhead.csi
deletionPolicy: Delete
