# Prepares the ledger's disks, once in the life of the fleet. Delete it when its pods are ready; the disks stay.
# Never put `ledger init` in nodes.yaml: wiped disks could then pass for a new, empty ledger.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: east-ledger, namespace: tamberlane}
spec:
  serviceName: ledger
  replicas: 5
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: tamberlane, role: ledger}}
  template:
    metadata: {labels: {app: tamberlane, role: ledger}}
    spec:
      terminationGracePeriodSeconds: 1
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tamberlane, role: ledger}}
      initContainers:
        - name: init
          image: tamberlane
          args: [ledger, init, --config, /etc/tamberlane/fleet.yaml]
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tamberlane, readOnly: true}
            - {name: data, mountPath: /var/lib/tamberlane}
      containers:
        - name: done
          image: tamberlane
          command: [sleep, infinity]
          # As in nodes.yaml, so that each disk is made where its node can run.
          resources:
            requests: {cpu: 4, memory: 8Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: fleet}
              - secret: {name: ledger}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
