# The servers of one starved machine were evicted while they answered

Status: fixed
Kind: crash or hang

**Found by** the scale simulator, in a first load of 72 slow servers:

```sh
bin/scale-sim --servers 72 --routers 12 --listings 0 --loaders 600 --bulk 250 \
  --cost THOUSAND_STEPS=1.5 --cost STOLEN=350000 --cost SPEED_SPREAD_PERCENT=25 --seconds 30,30
```

**How it showed.** Six healthy servers were evicted after 50 s.

**Cause.** A slow machine's heartbeats waited in its tunnel behind its other traffic. In a smaller and harsher run they still came every 250 to 500 ms, but answered requests that were up to 4 s old.
Silence counts from the request, and one late machine earned no patience. With that mended, the coordinators marked such servers down, because each probe took over its 1 s.

**Fix.** A peer earns patience by the lag of its own last answer, up to the usual 6 s. A prompt answer ends that, and so do 30 s without one.
While most of a silent server's groups keep it, the leading coordinator gives it 8 s, and also sends a probe that waits 5 s.
At first all of its groups had to keep it. In [the run for width](../the-run-for-width.md#why-servers-flapped), two servers that lacked one group each then flapped.

| Version | The same run |
|---|---|
| The 30 s count from a lag of 300 ms | Evictions again after 50 s. A harmless lag had probably used the time up. |
| They count from a lag of 1 s | None evicted in 70 s, but 60 of 288 groups were not whole |
| And late answers to probes count | All groups whole for 80 s. That build also sends fewer count reports. |

Going by the peer's headroom would not have worked: it was often full, since only the tunnel was behind.

**Limits.** A queue of over 7.5 s, or of over 1 s for 30 s, still gets its servers evicted. Leases allow no more, and such a server holds up its groups.
The harsher run, on a ninth of a core for each server, still evicted some with the first version, and was not run again. The simulated tunnel never drops a packet, so its queue can be longer than a real one.
In [the run for rate](../the-run-for-rate.md), no server was evicted before some were destroyed. In the run for width, twelve were, on machines that stalled.

**Tests.** `FailoverTest.aQueueThatGrowsAndDrainsOnOneMachineEvictsNobodyAndLeavesNoPatience` and `CutOffLeaderTest.aServerWhoseAnswersAllComeLateStaysUpWhileItsPeersKeepIt` failed before.
`FailoverTest.aServerWhoseQueueNeverDrainsIsEvicted` holds the limit.
