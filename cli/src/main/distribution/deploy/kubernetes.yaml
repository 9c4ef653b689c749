# Three nodes and two workers. docs/deployment.md has the steps, which create the image, the secrets and the providers' file.
apiVersion: v1
kind: Service
metadata: {name: surety}
spec:
  clusterIP: None
  # No node is ready before the nodes have found each other.
  publishNotReadyAddresses: true
  selector: {app: surety}
  ports: [{name: https, port: 7400}, {name: peer, port: 7420}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: surety}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: surety}}
---
# The archive, which must survive the nodes' volumes. With an S3 bucket, remove this claim and its mount.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: surety-archive}
spec: {accessModes: [ReadWriteMany], resources: {requests: {storage: 200Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: surety}
spec:
  serviceName: surety
  replicas: 3
  # The cluster is created once every node is running.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: surety}}
  template:
    metadata: {labels: {app: surety}}
    spec:
      # The kill timer of a paused send cannot end a stopped process whose id is 1.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: surety}}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: surety
          env: [{name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          args:
            - node
            - --id=$(POD_NAME)
            # The volume's root may have a lost+found directory.
            - --data=/var/lib/surety/data
            - --witness-directory=/run/surety
            - --listen=0.0.0.0:7400
            - --peer-listen=0.0.0.0:7420
            - --peers=surety-0=surety-0.surety:7420,surety-1=surety-1.surety:7420,surety-2=surety-2.surety:7420
            - --token-file=/etc/surety/secrets/token
            - --tls=/etc/surety/secrets
            - --config=/etc/surety/config/providers.yaml
            # After the loss of every data volume:
            # - --restore-from=/mnt/surety-archive/cluster
          ports: [{name: https, containerPort: 7400}, {name: peer, containerPort: 7420}]
          startupProbe: {httpGet: {path: /health/live, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /health/live, port: https, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          # With /health/ready, one partition without a quorum would make every pod unready.
          readinessProbe: {httpGet: {path: /health/serving, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5}
          # A CPU limit would pause the node, which costs elections.
          resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/surety}
            - {name: archive, mountPath: /mnt/surety-archive}
            - {name: witness, mountPath: /run/surety}
            - {name: secrets, mountPath: /etc/surety/secrets}
            - {name: config, mountPath: /etc/surety/config}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: archive, persistentVolumeClaim: {claimName: surety-archive}}
        # The disk witness must outlive the container, but not the kernel.
        - {name: witness, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: secrets, secret: {secretName: surety}}
        - {name: config, configMap: {name: surety}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 50Gi}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: surety-worker}
spec:
  replicas: 2
  selector: {matchLabels: {app: surety-worker}}
  template:
    metadata: {labels: {app: surety-worker}}
    spec:
      # A worker drains for up to its --event-timeout and 2 s.
      terminationGracePeriodSeconds: 35
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: surety
          args:
            - worker
            - --nodes=https://surety-0.surety:7400,https://surety-1.surety:7400,https://surety-2.surety:7400
            - --token-file=/etc/surety/secrets/worker-token
            - --ca-file=/etc/surety/secrets/ca.pem
            - --processors=/opt/surety/examples/surety-examples.jar
            - --health-listen=0.0.0.0:7440
          ports: [{name: health, containerPort: 7440}]
          livenessProbe: {httpGet: {path: /health/live, port: health}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health/ready, port: health}, periodSeconds: 1, timeoutSeconds: 5}
          resources: {requests: {cpu: "1", memory: 1536Mi}, limits: {memory: 1536Mi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: secrets, mountPath: /etc/surety/secrets}, {name: tmp, mountPath: /tmp}]
      volumes: [{name: secrets, secret: {secretName: surety-worker}}, {name: tmp, emptyDir: {}}]
