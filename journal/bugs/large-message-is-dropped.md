# A message of over 128 MiB was dropped by its sender

Status: partly fixed
Kind: crash or hang

**Found by** reading the fix for [a stranded coordinator](raft-batch-strands-a-coordinator.md).

**How it showed.** That fix bounded two kinds of message. Any other of that size would still have been dropped and sent again for ever.

**Cause.** The limit on waiting bytes was also the limit on one message.

**Fix.** From feature level 16, a sender drops nothing for its size. The receiver reads a large frame straight into the heap.

**Limit.** A frame of over a third of the receiver's heap closes the connection, with a warning. Calls then fail at once, but a sender that retries needs a larger heap there. No request is known to make such a message.

**Test.** `NettyNetworkTest.aMessageLargerThanTheLimitOnWaitingBytesArrivesWhole`.
