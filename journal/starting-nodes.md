# Starting and stopping nodes

## Only a person can say that a cluster is new

A coordinator with an empty folder is either new or has lost its disk, and the second must not
vote. Three ways to tell them apart were weighed, by reasoning alone.

| Way | Verdict |
|---|---|
| An empty folder means new | Two replaced disks could elect each other and forget the map. |
| `init` leaves a token that the first start uses up | Copying the settings to a replacement machine brings the token back. |
| `--new-cluster` | Chosen. It is refused on a used folder, so it cannot linger in a script or a unit file until the day a disk is lost. |

## Green is not ready

The first `up` waited only for green. But after every process is killed, the stored map still says
green until a restarted server registers. So a server logs the map version that holds its new boot,
and `up` waits for each router to reach that version before it asks for health. `start` waits for
the same line, for the sake of rolling restarts.

## A pid file proves nothing

Pids are reused, and `down` may run days after a reboot. A process counts as a node only while its
command line names that node's data folder. Test clusters also exit when the process that started
them does, since a shutdown hook does not run when a test's JVM is killed.

## One certificate for all nodes

A certificate per node would need `init` to know every machine, or the authority's key on each.
It would buy little, since any node can read and write any group. The cost is that one leaked key
means new certificates for the whole cluster. The routers' HTTPS certificate lacks the client
purpose, so it cannot be used to join.
