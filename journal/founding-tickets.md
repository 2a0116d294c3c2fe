# One command founds and restarts, with a ticket

`--new-cluster` must be given once and never again, which a container's fixed command cannot do. Empty disks look the same at a first start and after every volume is lost, so the difference must be kept somewhere else.

| Option | Verdict |
|---|---|
| Found when all coordinators report empty disks | It makes a green, empty cluster when volumes fail to mount. |
| An operator's call, once | Safe, but the nodes' command alone never founds, and a repeated call is as dangerous. |
| A deadline alone | Founds twice within it. |
| A ticket that is deleted at use, and has a deadline | Chosen. Where the folder is writable it founds once. A Kubernetes secret is not, so there the operator deletes it, and the deadline bounds the lapse. |

One coordinator that uses a ticket twice looks like a disk restored from the first moment, which the rejoin rule already handles.

The servers' sets use `OnDelete`, since a rolling update heeds no disruption budget, and three sets would each stop a copy at once.
