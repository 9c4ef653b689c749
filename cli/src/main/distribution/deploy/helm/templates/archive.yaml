{{- if hasPrefix "/" .Values.archive.url }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-archive
  # The archive must survive the release, as the nodes' volumes do.
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteMany]
  {{- include "surety.storage" .Values.archive.storage | nindent 2 }}
{{- end }}
{{- if and .Values.archive.url (not .Values.archive.restore) }}
---
# Only at the installation, so that an upgrade does not undo an operator's `archive disable`.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-enable-archive
  annotations: {helm.sh/hook: post-install, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded"}
spec:
  backoffLimit: 20
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      {{- include "surety.podSecurity" . | nindent 6 }}
      containers:
        - name: enable-archive
          image: {{ include "surety.image" . | quote }}
          args:
            - archive
            - enable
            - {{ .Values.archive.url | quote }}
            - --nodes={{ include "surety.nodeUrls" . }}
            - --token-file=/etc/surety/secrets/token
            - --ca-file=/etc/surety/secrets/ca.pem
          {{- include "surety.containerSecurity" . | nindent 10 }}
          volumeMounts: [{name: secrets, mountPath: /etc/surety/secrets}, {name: tmp, mountPath: /tmp}]
      volumes:
        - name: secrets
          secret:
            secretName: {{ .Values.secretName | quote }}
            defaultMode: 0440
            items: [{key: token, path: token}, {key: ca.pem, path: ca.pem}]
        - {name: tmp, emptyDir: {}}
{{- end }}
