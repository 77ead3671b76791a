{{/* The nodes by id, each with the defaults, its id, its group and the image. */}}
{{- define "nareva.nodes" -}}
{{- $nodes := dict -}}
{{- range $id, $values := .Values.nodes -}}
  {{- $node := mergeOverwrite (deepCopy $.Values.defaults) $values (dict "id" $id "release" $.Release.Name) -}}
  {{- $_ := set $node "group" $node.role -}}
  {{- if eq $node.role "region" -}}
    {{- $_ := set $node "group" (printf "region-%s" (required (printf "nodes.%s.region is required" $id) $node.region)) -}}
  {{- end -}}
  {{- if and (eq $node.role "keyholder") $node.backup.enabled -}}
    {{- fail (printf "nodes.%s.backup.enabled must be false: a key holder must never be backed up" $id) -}}
  {{- end -}}
  {{- $repository := required "image.repository is required" $.Values.image.repository -}}
  {{- $_ := set $node "image" (printf "%s:%s" $repository ($.Values.image.tag | default $.Chart.AppVersion)) -}}
  {{- $_ := set $node "pullSecrets" $.Values.image.pullSecrets -}}
  {{- $_ := set $nodes $id $node -}}
{{- end -}}
{{- toYaml $nodes -}}
{{- end }}

{{- define "nareva.releaseLabels" -}}
app.kubernetes.io/name: nareva
app.kubernetes.io/instance: {{ .release | quote }}
{{- end }}

{{/* A backup's pod has neither of these two, so no Service or budget counts it. */}}
{{- define "nareva.groupLabels" -}}
{{ include "nareva.releaseLabels" . }}
nareva/group: {{ .group | quote }}
{{- end }}

{{- define "nareva.nodeLabels" -}}
{{ include "nareva.groupLabels" . }}
nareva/node: {{ .id | quote }}
{{- end }}

{{/* Ends inside the list of volumes. */}}
{{- define "nareva.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .pullSecrets }}
nodeSelector: {{ toJson .nodeSelector }}
tolerations: {{ toJson .tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: node
    secret:
      secretName: {{ .id | quote }}
      defaultMode: 288 # 0440
      {{- with .secretItems }}
      items: {{ toJson . }}
      {{- end }}
  - name: tmp
    emptyDir: {}
  {{- range .extraVolumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* Ends inside the list of mounts. */}}
{{- define "nareva.container" -}}
image: {{ .image | quote }}
env:
  - {name: NAREVA_LOG_FORMAT, value: json}
  {{- range .env }}
  - {{ toJson . }}
  {{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: node, mountPath: /etc/nareva, readOnly: true}
  - {name: tmp, mountPath: /tmp}
  {{- range .extraVolumeMounts }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "nareva.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .className }}
storageClassName: {{ . | quote }}
{{- end }}
resources:
  requests: {storage: {{ .size | quote }}}
{{- end }}
