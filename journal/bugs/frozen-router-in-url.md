# `load` gives up when one of the routers in `--url` is frozen

Status: fixed
Kind: other

**Found by** a tester of the operator's tools.

**How it showed.** During `load --url A,B`, B was stopped with SIGSTOP. The load ended with exit 1 after 117 s, and left the index part loaded. With B killed, it went on through A.

**Cause.** The client passed over only a URL that refused a connection, and a frozen router's kernel accepts. Half of the retries went to B again, and two timeouts use up a batch's patience.

**Fix.** At a command's start, and after a timeout, every one of several URLs is sent a `HEAD /`, and has no turn until it has answered. Silent ones are asked again every 10 s. All commands share that client, `export` too.

**Elsewhere.** A request's timeout ended with the head of the reply, so a router that froze in the middle of a page held `export` for ever. A body that pauses for as long as the timeout now fails in the same way.

**Test.** `ClusterClientTest`.

**Cost.** A request that is with a router when it freezes still waits out its 60 s. If it is one that is not repeated, such as the creation of the index, the command fails, and can be run again.
