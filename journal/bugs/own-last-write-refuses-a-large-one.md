# A large write at a stalled router is refused for its client's previous write

Status: open
Kind: other

**Found by** a tester of [the rule of bounds](../order-of-arrival.md).

**How it showed.** A router stood still for 0.3 s. Meanwhile a client wrote some ids through another router, waited for the reply, and sent the stalled one a bulk of 30 KB for the same ids. Every item got a 429.

**Cause.** The kernel dates only a socket's last segment. That of a request over 16 KiB can be 40 to 260 ms later than its first, so its earliest time is the start of the stall.

| Way to date it better | Verdict |
|---|---|
| Trust the last segment of larger requests | That is [the loss](pipelined-request-redates-a-write.md) that this refusal replaced. It begins at 20 KB. |
| Subtract the longest delay of an acknowledgement | No bound: it is 40 ms on one machine, and up to 200 ms on another. |
| Timestamps of segments, by `SO_TIMESTAMPING` | Not built. It needs reads outside Netty's. |

**Test.** Open: `DatedReadsTest.butOneThatCameWholeIsNotDatedByTheStartOfTheStall`.
