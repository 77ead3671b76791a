{{- range include "nareva.nodes" . | fromYaml }}
{{- if .backup.enabled }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .id }}-backup
  labels: {{- include "nareva.releaseLabels" . | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "nareva.claim" .backup | nindent 2 }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .id }}-backup
  labels: {{- include "nareva.releaseLabels" . | nindent 4 }}
spec:
  schedule: {{ .backup.schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      # A pod that cannot be scheduled would otherwise block every later backup.
      activeDeadlineSeconds: 43200
      template:
        metadata:
          labels: {{- include "nareva.releaseLabels" . | nindent 12 }}
        spec:
          restartPolicy: Never
          # Only the node's machine can mount its volume.
          affinity:
            podAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - topologyKey: kubernetes.io/hostname
                  labelSelector:
                    matchLabels: {{- include "nareva.nodeLabels" . | nindent 22 }}
          {{- include "nareva.pod" . | nindent 10 }}
            - name: data
              persistentVolumeClaim: {claimName: data-{{ .id }}-0}
            - name: backup
              persistentVolumeClaim: {claimName: {{ .id }}-backup}
          containers:
            - name: backup
              args: [backup, /etc/nareva, /var/backups/nareva, --keep={{ int .backup.keep }}]
              resources:
                requests: {cpu: 100m, memory: 256Mi}
                limits: {memory: {{ .memory | quote }}}
              {{- include "nareva.container" . | nindent 14 }}
                - {name: data, mountPath: /var/lib/nareva, readOnly: true}
                - {name: backup, mountPath: /var/backups/nareva}
{{- end }}
{{- end }}
