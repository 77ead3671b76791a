{{- range include "nareva.nodes" . | fromYaml }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .id | quote }}
  labels: {{- include "nareva.nodeLabels" . | nindent 4 }}
  annotations: {{ toJson .service.annotations }}
spec:
  type: {{ .service.type }}
  # A node needs its peers' calls to become ready, and a draining key holder still answers.
  publishNotReadyAddresses: true
  selector: {{- include "nareva.nodeLabels" . | nindent 4 }}
  ports:
    - {name: api, port: {{ int .port }}}
    {{- if ne .role "keyholder" }}
    - {name: raft, port: {{ add .port 1 }}}
    - {name: https, port: {{ add .port 2 }}}
    {{- end }}
{{- end }}
