apiVersion: v1
kind: ConfigMap
metadata:
  name: bulkhead-controller
  namespace: bulkhead
data:
  config.toml: |
    endpoint = "unix:///csi/csi.sock"

    [controller]
    client_config = "/etc/bulkhead/client/client.toml"
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: bulkhead-controller
  namespace: bulkhead
spec:
  replicas: 2  # The sidecars elect a leader. A failed node's volumes move only while one runs.
  selector:
    matchLabels: {app: bulkhead-controller}
  template:
    metadata:
      labels: {app: bulkhead-controller}
    spec:
      serviceAccountName: bulkhead-controller
      priorityClassName: system-cluster-critical
      securityContext: {runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: bulkhead-controller}
      containers:
        - name: plugin
          image: bulkhead-csi
          args: [--config, /etc/bulkhead/csi/config.toml]
          securityContext:
            seccompProfile: {type: Unconfined}  # The runtimes' default profiles refuse io_uring.
          terminationMessagePolicy: FallbackToLogsOnError
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: config, mountPath: /etc/bulkhead/csi}
            - {name: client, mountPath: /etc/bulkhead/client}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v6.4.1
          args:
            - --csi-address=/csi/csi.sock
            - --leader-election
            - --timeout=60s
            - --strict-topology
            - --enable-capacity
            - --capacity-ownerref-level=2
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.13.1
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=60s, --retry-interval-max=10s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v2.3.1
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=60s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.7.1
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=60s]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: config, configMap: {name: bulkhead-controller}}
        - {name: client, secret: {secretName: bulkhead-client, defaultMode: 0440}}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: bulkhead-controller
  namespace: bulkhead
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: bulkhead-controller
rules:
  - apiGroups: [""]
    resources: [nodes, pods]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [events]
    verbs: [list, watch, create, update, patch]
  - apiGroups: [""]
    resources: [persistentvolumes]
    verbs: [get, list, watch, create, patch, delete]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get, list, watch, update, patch]
  - apiGroups: [""]
    resources: [persistentvolumeclaims/status]
    verbs: [patch]
  - apiGroups: [storage.k8s.io]
    resources: [csinodes, storageclasses, volumeattributesclasses]
    verbs: [get, list, watch]
  - apiGroups: [storage.k8s.io]
    resources: [volumeattachments, volumeattachments/status]
    verbs: [get, list, watch, patch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: bulkhead-controller
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: bulkhead-controller}
subjects: [{kind: ServiceAccount, name: bulkhead-controller, namespace: bulkhead}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: bulkhead-controller
  namespace: bulkhead
rules:
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [get, list, watch, create, update, delete]
  - apiGroups: [storage.k8s.io]
    resources: [csistoragecapacities]
    verbs: [get, list, watch, create, update, patch, delete]
  - apiGroups: [apps]
    resources: [replicasets]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: bulkhead-controller
  namespace: bulkhead
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: bulkhead-controller}
subjects: [{kind: ServiceAccount, name: bulkhead-controller, namespace: bulkhead}]
