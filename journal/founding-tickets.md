# One command founds and restarts, with a ticket

`--new-cluster` must be given once and never again, which a container's fixed command cannot do. Empty disks look the same at a first start and after every volume is lost, so the difference must be kept somewhere else.

| Option | Verdict |
|---|---|
| Found when all coordinators report empty disks | It makes a green, empty cluster when volumes fail to mount. |
| An operator's call, once | Safe, but the nodes' command alone never founds, and a repeated call is as dangerous. |
| A deadline alone | Founds twice within it. |
| A ticket that is deleted after use, if it can be | We did. A Kubernetes secret cannot be, so it [founded twice](bugs/read-only-tickets-found-twice.md) until its deadline. |
| A ticket that must be deleted before use, and has a deadline | Chosen. It founds at most once. The deadline covers copies that are never used. |

On Kubernetes, something that outlives the volumes must remember the use.

| Where | Verdict |
|---|---|
| A volume for the tickets | It is lost or made afresh with the others, and whatever fills it then runs again. |
| The servers | Their disks may be empty too. |
| An init container with `kubectl` | It needs a second image and a shell, and would repeat the rules for a ticket. |
| The secret itself, through the API | Chosen. One JSON patch tests the ticket and removes it, and the API gives a 422 if either step fails. The mount says whether there is anything to ask about, so later starts make no call. |

A coordinator that is killed between the deletion and its first store has lost its ticket. It joins the others like any empty disk. If most lose theirs, the cluster waits, and has no data yet. The other order would leave a store and a live ticket.

The servers' sets use `OnDelete`, since a rolling update heeds no disruption budget, and three sets would each stop a copy at once. A router sleeps for 5 s before it is signalled, since the service learns of its end only meanwhile.
