# The container files and the unit did not fit their platforms

Status: fixed, but never run there
Kind: other promise

**Found by** a reviewer, by reading. Neither a container engine nor systemd was at hand, so no fault was shown and no fix was tried on one.

| Fault | Fix |
|---|---|
| A server that requests two cores counted all of its node's, and started threads for them in a small heap. | The manifests set `evenkeel.cores`. |
| Routers bound to the pod's address, which `kubectl port-forward` does not dial. | They bind to every address, and the certificate names `localhost`. |
| The unit let no coordinator delete its ticket, so it exited every 2 s. | It may write `/etc/evenkeel/tickets`. |
| Compose needs `cluster/private` to exist. A server's exit watcher dies with its container. | Neither is changed. The manual says so. |

**Test.** None shows the faults. `ContainersIT` still runs the files' commands as processes.
