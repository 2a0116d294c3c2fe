# A search's answer of over 128 MiB got a 503 that named healthy servers

Status: fixed
Kind: other

**Found by** a tester, before any release had it.

**How it showed.** Two servers and a router had heaps of 8 GiB. A search sorted 700 listings by 12 keywords of 30 kB, which made an answer of 148 MB. The client got a 503 that named both servers, while health was green. Release 0.3.0 gives the page.

**Cause.** To end [the resending of messages that a receiver skips](large-message-is-dropped.md), senders refused any of over 128 MiB. We had guessed that no request makes one, but an answer may take a 32nd of its server's heap.
The refusal reached only calls. A search's reply is no call, so its server seemed silent.

**Fix.** That change is undone. A sender again sends every size.

**Test.** `NettyNetworkTest.aMessageLargerThanTheLimitOnWaitingBytesArrivesWhole`.

**Cost.** The earlier bug is open again.
