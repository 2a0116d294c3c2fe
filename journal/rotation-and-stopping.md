# Changing keys on a running cluster, and stopping a server

Changing a key or a password took a full stop, with 55 s of errors.

- **Files, not the map.** Users in the map would need no copying, but every server would hold the hashes, and a map that went back in time would bring back a removed user.
- **Three steps for an authority.** Every node and client must trust the new one before any shows it, and all must show it before any drops the old.
- **A node tries new files on itself first,** in a handshake in memory. So a certificate that arrives before its key does no harm.
- **Connections are replaced at each change,** and the old ones left to fall idle. Otherwise the last step would have to close the cluster's own busy connections, or leave a thief's open.

## Handing over leads

Six clients wrote single listings while one of four servers got SIGTERM, on three cores. The ways took turns, six times each, and no write failed.

| Before it stops, the server | Slowest write: median and range |
|---|---|
| Does nothing | 145 ms, 116 to 205 |
| Hands over its leads | 170 ms, 88 to 224 |
| Leaves all its in-sync sets | 118 ms, 50 to 146 |

So a handover makes no write quicker: a stopping server already gave up its leases, and writes still wait for its eviction. It only means that no group is without a leader meanwhile.
Leaving the sets gains a little, and was not chosen because a stop of the whole cluster would then shrink every group's holders.
