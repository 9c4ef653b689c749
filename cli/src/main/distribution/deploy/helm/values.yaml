# The image that deploy/Dockerfile builds. The tag defaults to the chart's appVersion.
image: {repository: "", tag: ""}

# Has token, ca.pem, each node's certificate and key, and the providers' secrets.
secretName: surety

# The text of the providers' file: --set-file providers=providers.yaml
providers: "providers: {}"

nodes:
  count: 3
  # Of each partition: 3 or 5. It only applies when the cluster is created.
  replicas: 3
  # A CPU limit would pause the node, which costs elections.
  resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
  # The class must provide block devices. Empty selects the default class.
  storage: {size: 50Gi, className: ""}
  # At least 10 s more than the longest call_timeout.
  terminationGracePeriodSeconds: 30
  nodeSelector: {}
  tolerations: []
  extraArgs: []
  # For the credentials of an S3 archive, for instance.
  envFrom: []
  serviceAccountAnnotations: {}

zones:
  # Spreads the nodes over the zones, and tells each its own.
  enabled: true
  # Kubernetes copies a machine's zone to its pods from 1.35. Set this for an earlier version that
  # has the feature gate PodTopologyLabelsAdmission.
  hasPodLabels: false

archive:
  # An s3:// URL, or the default: a directory on a ReadWriteMany claim. Empty: no archive.
  url: /mnt/surety-archive/cluster
  storage: {size: 200Gi, className: ""}
  # After the loss of every data volume, creates the cluster from the archive.
  restore: false

# One Deployment for each entry. Set an entry to null to remove it.
workers:
  worker:
    count: 2
    # Defaults to the nodes' image.
    image: ""
    processors: /opt/surety/examples/surety-examples.jar
    # Has worker-token and ca.pem.
    secretName: surety-worker
    resources: {requests: {cpu: "1", memory: 1536Mi}, limits: {memory: 1536Mi}}
    extraArgs: []

# If set, the nodes may manage pods there, for the `kubernetes` connector.
sandboxNamespace: ""
