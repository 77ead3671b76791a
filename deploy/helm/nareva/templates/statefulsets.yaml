{{- /* Each node has its own StatefulSet, because the pods of one would all mount the same keys. */}}
{{- range include "nareva.nodes" . | fromYaml }}
{{- $isKeyHolder := eq .role "keyholder" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .id | quote }}
  labels: {{- include "nareva.nodeLabels" . | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .id | quote }}
  # An upgrade would otherwise restart all nodes of a group at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "nareva.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "nareva.nodeLabels" . | nindent 8 }}
      annotations: {{ toJson .podAnnotations }}
    spec:
      # After SIGTERM, a key holder stays while the round needs its key.
      terminationGracePeriodSeconds: {{ ternary 3600 90 $isKeyHolder }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "nareva.groupLabels" . | nindent 20 }}
      {{- include "nareva.pod" . | nindent 6 }}
      containers:
        - name: nareva
          args: [{{ ternary "keyholder" "aggregator" $isKeyHolder }}, /etc/nareva, "--metrics=0.0.0.0:{{ int .metricsPort }}"]
          ports:
            - {name: metrics, containerPort: {{ int .metricsPort }}}
          resources:
            requests: {cpu: {{ .cpu | quote }}, memory: {{ .memory | quote }}}
            limits: {memory: {{ .memory | quote }}}
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 5
            failureThreshold: 120
          # A node that is not ready usually waits for a peer, so only /healthz may restart it.
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 3
          {{- include "nareva.container" . | nindent 10 }}
            - {name: data, mountPath: /var/lib/nareva}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "nareva.claim" .storage | nindent 8 }}
{{- end }}
