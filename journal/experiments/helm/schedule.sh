#!/usr/bin/env bash
# Installs the chart on a control plane without kubelets, with seven machines in three zones. Shows
# where the pods go, and which evictions the budget allows. Needs etcd, kube-apiserver,
# kube-controller-manager, kube-scheduler, kubectl and helm, and binds ports on loopback only.
set -euo pipefail
chart=$(cd "$(dirname "$0")/../../../cli/src/main/distribution/deploy/helm" && pwd)
directory=$(mktemp -d)
trap 'kill -9 $(jobs -p); rm -rf "$directory"' EXIT
cd "$directory"
export KUBECONFIG=$directory/config HOME=$directory
openssl genrsa -out key.pem 2048 2>/dev/null
echo 'secret,admin,1,system:masters' >tokens.csv
etcd --data-dir etcd >etcd.log 2>&1 &
kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certificates --bind-address=127.0.0.1 \
  --advertise-address=192.0.2.1 --endpoint-reconciler-type=none --token-auth-file=tokens.csv --authorization-mode=RBAC \
  --service-account-key-file=key.pem --service-account-signing-key-file=key.pem --service-account-issuer=https://localhost \
  --feature-gates=PodTopologyLabelsAdmission=true >apiserver.log 2>&1 &
{
  kubectl config set-cluster local --server=https://127.0.0.1:6443 --insecure-skip-tls-verify
  kubectl config set-credentials admin --token=secret
  kubectl config set-context local --cluster=local --user=admin
  kubectl config use-context local
} >/dev/null
until kubectl get namespace default >/dev/null 2>&1; do sleep 1; done
kube-controller-manager --kubeconfig=config --controllers='*,-nodelifecycle' --secure-port=0 >controller.log 2>&1 &
kube-scheduler --kubeconfig=config --secure-port=0 >scheduler.log 2>&1 &
kubectl label namespace default pod-security.kubernetes.io/{enforce,warn}=restricted
kubectl create namespace sandboxes
for machine in a1 a2 a3 b1 b2 c1 c2; do
  kubectl create -f - >/dev/null <<END
# A machine, and a volume.
{apiVersion: v1, kind: Node, metadata: {name: $machine, labels: {kubernetes.io/hostname: $machine, topology.kubernetes.io/zone: ${machine:0:1}}},
 status: {allocatable: {cpu: 8, memory: 32Gi, pods: 10}, capacity: {cpu: 8, memory: 32Gi, pods: 10}}}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: $machine},
 spec: {capacity: {storage: 200Gi}, accessModes: [ReadWriteOnce, ReadWriteMany], hostPath: {path: /unused}}}
END
  kubectl taint node $machine node.kubernetes.io/not-ready- >/dev/null
done
options=(--set image.repository=example,nodes.count=6,zones.hasPodLabels=true,sandboxNamespace=sandboxes)
helm template surety "$chart" "${options[@]}" | kubectl apply --dry-run=server --validate=strict -f -
helm install surety "$chart" "${options[@]}" --no-hooks >/dev/null
until (($(kubectl get pods -l topology.kubernetes.io/zone -o name | wc -l) == 8)); do sleep 1; done
kubectl get pods -L topology.kubernetes.io/zone -o wide
kubectl auth can-i create pods --namespace sandboxes --as system:serviceaccount:default:surety

set_ready() {
  kubectl patch pod "$1" --subresource=status -p '{"status":{"phase":"Running","conditions":[{"type":"Ready","status":"'"$2"'"}]}}' >/dev/null
}
try_eviction() {
  sleep 5
  echo '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"'"$1"'"},"deleteOptions":{"dryRun":["All"]}}' |
    kubectl create --raw "/api/v1/namespaces/default/pods/$1/eviction" -f - >/dev/null && echo "$1 may be evicted" || true
}
for index in 0 1 2 3 4 5; do set_ready surety-$index True; done
echo "All are ready:"; try_eviction surety-0
set_ready surety-1 False
echo "surety-1 is not ready:"; try_eviction surety-0; try_eviction surety-1
