image:
  # Required: where you pushed the image from deploy/image/build.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullSecrets: []

# The nodes of this release, by roster id. Each has a Service of that name, and needs a Secret of that name
# with the files of its directory. A node can override any key of `defaults`.
#   north-1: {role: region, region: north, backup: {enabled: true}}
#   national-1: {role: national, memory: 4Gi, storage: {size: 200Gi}}
#   keyholder-1: {role: keyholder, storage: {size: 1Gi}}
nodes: {}

defaults:
  # The port of the node's address in the roster. A replica also uses port + 1 for Raft and port + 2 for HTTP.
  port: 7400
  # /metrics and the probes, on the pod's address. No Service has this port.
  metricsPort: 9464
  # The container's request and limit, into which the node fits its heap and buffers.
  memory: 2Gi
  cpu: "1"
  storage:
    size: 20Gi
    className: ""
  service:
    # Use LoadBalancer for peers and sites outside the cluster.
    type: ClusterIP
    annotations: {}
  # Enable it for one replica of each group. A key holder must never be backed up.
  backup:
    enabled: false
    schedule: "17 2 * * *"
    keep: 14
    size: 40Gi
    className: ""
  # Every file of the Secret with its path, if the node has a subdirectory such as keys-2.
  secretItems: []
  env: []
  # For files above a Secret's 1 MiB: a large roster, and the initial model beside it.
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
