{{- define "surety.image" -}}
{{ required "image.repository: is required; build deploy/Dockerfile and push it" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "surety.peers" -}}
{{- range $index := until (int .Values.nodes.count) }}
{{- if $index }},{{ end }}{{ $.Release.Name }}-{{ $index }}={{ $.Release.Name }}-{{ $index }}.{{ $.Release.Name }}:7420
{{- end }}
{{- end }}

{{- define "surety.nodeUrls" -}}
{{- range $index := until (int .Values.nodes.count) }}
{{- if $index }},{{ end }}https://{{ $.Release.Name }}-{{ $index }}.{{ $.Release.Name }}:7400
{{- end }}
{{- end }}

{{- define "surety.podSecurity" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 1000
  fsGroup: 1000
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "surety.containerSecurity" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "surety.storage" -}}
resources: {requests: {storage: {{ .size | quote }}}}
{{- with .className }}
storageClassName: {{ . | quote }}
{{- end }}
{{- end }}
