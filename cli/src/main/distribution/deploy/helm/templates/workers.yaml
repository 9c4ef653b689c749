{{- range $key, $worker := .Values.workers }}
{{- if $worker }}
{{- $name := printf "%s-%s" $.Release.Name $key }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  replicas: {{ hasKey $worker "count" | ternary $worker.count 2 | int }}
  selector: {matchLabels: {app: {{ $name }}}}
  template:
    metadata: {labels: {app: {{ $name }}}}
    spec:
      # A worker drains for up to its --event-timeout and 2 s.
      terminationGracePeriodSeconds: 35
      automountServiceAccountToken: false
      topologySpreadConstraints:
        - topologyKey: {{ ternary "topology.kubernetes.io/zone" "kubernetes.io/hostname" $.Values.zones.enabled }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: {{ $name }}}}
      {{- include "surety.podSecurity" $ | nindent 6 }}
      containers:
        - name: worker
          image: {{ $worker.image | default (include "surety.image" $) | quote }}
          args:
            - worker
            - --nodes={{ include "surety.nodeUrls" $ }}
            - --token-file=/etc/surety/secrets/worker-token
            - --ca-file=/etc/surety/secrets/ca.pem
            - {{ printf "--processors=%s" (required (printf "workers.%s.processors: is required" $key) $worker.processors) | quote }}
            - --health-listen=0.0.0.0:7440
            {{- range $worker.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          ports: [{name: health, containerPort: 7440}]
          livenessProbe: {httpGet: {path: /health/live, port: health}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health/ready, port: health}, periodSeconds: 1, timeoutSeconds: 5}
          resources: {{ toJson ($worker.resources | default dict) }}
          {{- include "surety.containerSecurity" $ | nindent 10 }}
          volumeMounts: [{name: secrets, mountPath: /etc/surety/secrets}, {name: tmp, mountPath: /tmp}]
      volumes:
        - {name: secrets, secret: {secretName: {{ $worker.secretName | default "surety-worker" | quote }}, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
{{- end }}
{{- end }}
