# `load` gives up when one of the routers in `--url` is frozen

Status: fixed
Kind: other

**Found by** a tester of the operator's tools.

**How it showed.** During `load --url A,B`, B was stopped with SIGSTOP. The load ended with exit 1 after 117 s, and left the index part loaded. With B killed, it went on through A.

**Cause.** The client passed over only a URL that refused a connection, and a frozen router's kernel accepts. Half of the retries went to B again, and two timeouts use up a batch's patience.

**Fix.** At a command's start, and after a timeout, every one of several URLs is sent a `HEAD /`, and has no turn until it has answered. Silent ones are asked again every 10 s. The one that timed out also rests for five minutes, [unless another fails](resting-router-starves-load.md), since a bad path can pass probes and no pages. All commands share that client, `export` too.

**Elsewhere.** A reply could also [stop part way](export-hangs.md).

**Test.** `ClusterClientTest`. The tester's load ended after 68 s, with every listing as in the file.

**Cost.** A request that is with a router when it freezes still waits out its 60 s. If it is one that is not repeated, such as the creation of the index, the command fails, and can be run again.
