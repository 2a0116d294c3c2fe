# Knowing that a process has died

Writes waited 2.6 s for a killed server's lease. The aim was under 1 s, with no weaker lease, and no quicker eviction of a live server.

| Option | Verdict |
|---|---|
| Take a refused connection as proof | Rejected. A firewall's reset looks the same, and the server behind it goes on answering. |
| A silent connection whose orderly close means death | Rejected. A proxy can close it. Comparing both ends' ports would catch most proxies, but is still an assumption. |
| A lease of 0.8 s | Rejected. Heartbeats would be 2.5 times as many, and a starved server would refuse reads. |
| Another node of the machine looks at the kernel's sockets | Proof, but most machines have one server and nothing else. |
| A second Java process that waits | Proof, for 50 MB. Started only at the death, it would take over a second. |
| **A shell that reads a pipe from the server** | Chosen. The kernel closes the pipe only when no thread can run again. It costs one idle `bash`. |

The shell cannot speak TLS. So it writes a 64-bit secret to each neighbour's ordinary port, and the secret has travelled before in heartbeats. It is in the clear only once it is true.
A neighbour treats it as it does a heartbeat that says "stopped", and now acts on either at once, not at its next tick.

**Measured** with five servers of 5,000 listings and two routers on four shared cores, under 60 searches and 80 writes a second: in three kills, no write of those seconds took 0.3 s. It was 2.6 s.

**Limits.** A frozen or cut-off server, or a dead machine, still costs the lease. So does a container that ends with its first process.
