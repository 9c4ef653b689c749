{{- $name := .Release.Name }}
{{- $nodes := .Values.nodes }}
{{- if not (has (int $nodes.replicas) (list 3 5)) }}
{{- fail (printf "nodes.replicas: expected 3 or 5, actual %v" $nodes.replicas) }}
{{- end }}
{{- if lt (int $nodes.count) (int $nodes.replicas) }}
{{- fail (printf "nodes.count: expected at least nodes.replicas, %v, actual %v" $nodes.replicas $nodes.count) }}
{{- end }}
{{- if and .Values.zones.enabled (not .Values.zones.hasPodLabels) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "zones.enabled: needs Kubernetes 1.35, which tells a pod its zone. Upgrade, or set zones.hasPodLabels or zones.enabled=false" }}
{{- end }}
{{- if and .Values.archive.restore (not .Values.archive.url) }}
{{- fail "archive.restore: needs archive.url" }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  annotations: {{ toJson $nodes.serviceAccountAnnotations }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  providers.yaml: {{ toJson .Values.providers }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  clusterIP: None
  # No node is ready before the nodes have found each other.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports: [{name: https, port: 7400}, {name: peer, port: 7420}]
---
# For clients: only the nodes that can serve.
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}-api}
spec:
  selector: {app: {{ $name }}}
  ports: [{name: https, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  # A pod that is already out of service must not block the drain of its machine.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app: {{ $name }}}}
---
# One StatefulSet for all zones, because separate ones would each restart a node at the same time.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ int $nodes.count }}
  # The cluster is created once every node is running.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: {{ $name }}}}
  template:
    metadata:
      labels: {app: {{ $name }}}
      # A node reads the file when it starts.
      annotations: {surety.dev/providers-checksum: {{ sha256sum .Values.providers | quote }}}
    spec:
      # The kill timer of a paused send cannot end a stopped process whose id is 1.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: {{ int $nodes.terminationGracePeriodSeconds }}
      serviceAccountName: {{ $name }}
      automountServiceAccountToken: {{ ne .Values.sandboxNamespace "" }}
      nodeSelector: {{ toJson $nodes.nodeSelector }}
      tolerations: {{ toJson $nodes.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: {{ $name }}}}}
      {{- if .Values.zones.enabled }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: {{ $name }}}}
      {{- end }}
      {{- include "surety.podSecurity" . | nindent 6 }}
      containers:
        - name: node
          image: {{ include "surety.image" . | quote }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- if .Values.zones.enabled }}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            {{- end }}
          envFrom: {{ toJson $nodes.envFrom }}
          args:
            - node
            - --id=$(POD_NAME)
            # The volume's root may have a lost+found directory.
            - --data=/var/lib/surety/data
            - --witness-directory=/run/surety
            - --listen=0.0.0.0:7400
            - --advertise-url=https://$(POD_NAME).{{ $name }}:7400
            - --peer-listen=0.0.0.0:7420
            - --peers={{ include "surety.peers" . }}
            - --replicas={{ int $nodes.replicas }}
            - --token-file=/etc/surety/secrets/token
            - --tls=/etc/surety/secrets
            - --config=/etc/surety/config/providers.yaml
            {{- if .Values.zones.enabled }}
            - --zone=$(ZONE)
            {{- end }}
            {{- if .Values.archive.restore }}
            - {{ printf "--restore-from=%s" .Values.archive.url | quote }}
            {{- end }}
            {{- range $nodes.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          ports: [{name: https, containerPort: 7400}, {name: peer, containerPort: 7420}]
          startupProbe: {httpGet: {path: /health/live, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /health/live, port: https, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          # With /health/ready, one partition without a quorum would make every pod unready.
          readinessProbe: {httpGet: {path: /health/serving, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5}
          resources: {{ toJson $nodes.resources }}
          {{- include "surety.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/surety}
            - {name: witness, mountPath: /run/surety}
            - {name: secrets, mountPath: /etc/surety/secrets}
            - {name: config, mountPath: /etc/surety/config}
            - {name: tmp, mountPath: /tmp}
            {{- if hasPrefix "/" .Values.archive.url }}
            - {name: archive, mountPath: {{ dir .Values.archive.url | quote }}}
            {{- end }}
      volumes:
        # The disk witness must outlive the container, but not the kernel.
        - {name: witness, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: secrets, secret: {secretName: {{ .Values.secretName | quote }}, defaultMode: 0440}}
        - {name: config, configMap: {name: {{ $name }}}}
        - {name: tmp, emptyDir: {}}
        {{- if hasPrefix "/" .Values.archive.url }}
        - {name: archive, persistentVolumeClaim: {claimName: {{ $name }}-archive}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- include "surety.storage" $nodes.storage | nindent 8 }}
