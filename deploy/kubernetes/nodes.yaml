# One region's nodes, as fleet.yaml lists them. Apply found.yaml first. See docs/kubernetes.md.
#
# Ledger nodes become ready only together, so they start at once, and their names resolve while they are unready.
apiVersion: v1
kind: Service
metadata: {name: ledger, namespace: tamberlane}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tamberlane, role: ledger}
---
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
      containers:
        - name: ledger
          image: tamberlane
          args: [ledger, --config, /etc/tamberlane/fleet.yaml]
          ports:
            - {name: http, containerPort: 9001}
            - {name: link, containerPort: 9201}
            - {name: raft, containerPort: 9301}
          resources:
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe: {httpGet: {path: /healthz, port: http, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: http, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz/whole, port: http, scheme: HTTPS}, periodSeconds: 1}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tamberlane, readOnly: true}
            - {name: data, mountPath: /var/lib/tamberlane}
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
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ledger, namespace: tamberlane}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tamberlane, role: ledger}}
---
# A broker keeps nothing, and is in a StatefulSet only for its name.
apiVersion: v1
kind: Service
metadata: {name: broker, namespace: tamberlane}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tamberlane, role: broker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: east-broker, namespace: tamberlane}
spec:
  serviceName: broker
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: tamberlane, role: broker}}
  template:
    metadata: {labels: {app: tamberlane, role: broker}}
    spec:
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
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tamberlane, role: broker}}
      containers:
        - name: broker
          image: tamberlane
          args: [broker, --config, /etc/tamberlane/fleet.yaml]
          ports:
            - {name: http, containerPort: 9002}
            - {name: link, containerPort: 9202}
          resources:
            requests: {cpu: 2, memory: 2Gi}
            limits: {memory: 2Gi}
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 1}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tamberlane, readOnly: true}
            - {name: data, mountPath: /var/lib/tamberlane}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: fleet}
              - secret: {name: broker}
        - {name: data, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: broker, namespace: tamberlane}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tamberlane, role: broker}}
---
# Only frequency caps and audiences need this.
apiVersion: v1
kind: Service
metadata: {name: profiles, namespace: tamberlane}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tamberlane, role: profiles}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: east-profiles, namespace: tamberlane}
spec:
  serviceName: profiles
  replicas: 1
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: tamberlane, role: profiles}}
  template:
    metadata: {labels: {app: tamberlane, role: profiles}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: profiles
          image: tamberlane
          args: [profiles, --config, /etc/tamberlane/fleet.yaml]
          ports:
            - {name: http, containerPort: 9004}
            - {name: link, containerPort: 9204}
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 1}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tamberlane, readOnly: true}
            - {name: data, mountPath: /var/lib/tamberlane}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: fleet}
              - secret: {name: profiles}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
# A bidder's disk may have the only copy of a win, so it outlives the pod. A bidder stays ready while it can keep wins.
apiVersion: v1
kind: Service
metadata: {name: bidder, namespace: tamberlane}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tamberlane, role: bidder}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: east-bidder, namespace: tamberlane}
spec:
  serviceName: bidder
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: {matchLabels: {app: tamberlane, role: bidder}}
  template:
    metadata: {labels: {app: tamberlane, role: bidder}}
    spec:
      terminationGracePeriodSeconds: 600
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
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tamberlane, role: bidder}}
      containers:
        - name: bidder
          image: tamberlane
          args: [bidder, --config, /etc/tamberlane/fleet.yaml, --threads, "4"]
          ports:
            - {name: http, containerPort: 9003}
            - {name: bid, containerPort: 9103}
          resources:
            requests: {cpu: 4, memory: 1Gi}
            limits: {memory: 1Gi}
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz/notices, port: http}, periodSeconds: 1}
          # A stopping pod gets connections only while it is ready, and a balancer sends them until its own checks fail.
          lifecycle: {preStop: {exec: {command: [sleep, "45"]}}}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tamberlane, readOnly: true}
            - {name: data, mountPath: /var/lib/tamberlane}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: fleet}
              - secret: {name: bidder}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: bidder, namespace: tamberlane}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tamberlane, role: bidder}}
---
# For bid requests and notices. It must be a balancer that forwards packets, and no proxy.
apiVersion: v1
kind: Service
metadata: {name: bids, namespace: tamberlane}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  selector: {app: tamberlane, role: bidder}
  ports:
    - {port: 80, targetPort: bid}
