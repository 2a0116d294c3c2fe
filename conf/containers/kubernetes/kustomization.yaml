# See docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: evenkeel
resources: [coordinators.yaml, servers.yaml, routers.yaml]
images:
  - {name: evenkeel, newName: registry.example/evenkeel, newTag: "1"}
