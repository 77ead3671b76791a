{{- $nodeByGroup := dict }}
{{- range include "nareva.nodes" . | fromYaml }}
{{- $_ := set $nodeByGroup .group . }}
{{- end }}
{{- range $nodeByGroup }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ printf "%s-%s" .release .group | quote }}
  labels: {{- include "nareva.groupLabels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "nareva.groupLabels" . | nindent 6 }}
{{- end }}
