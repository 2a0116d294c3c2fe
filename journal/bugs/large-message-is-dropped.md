# A message of over 128 MiB was dropped by its sender

Status: partly fixed
Kind: crash or hang

**Found by** reading the fix for [a stranded coordinator](raft-batch-strands-a-coordinator.md).

**How it showed.** That fix bounded two kinds of message. Any other of that size would still have been dropped and sent again for ever.

**Cause.** The limit on waiting bytes was also the limit on one message.

**Fix.** From feature level 16, a sender drops nothing for its size. The receiver reads a large frame straight into the heap.

A frame of over 128 MiB and a third of the receiver's heap is skipped, with a warning that names the heap it needs. At first that closed the connection, so each retry also lost the messages beside it.

**Limit.** Such a message is still not delivered, and a sender that retries needs a larger heap there. The definitions in a whole map have 8 Mi characters at most. A search's answer may take a 32nd of its server's heap, so by the limits it can be too large only if that heap is over 4 GiB and over ten times the receiver's.

**Why a limit must stay.** A message is delivered as objects in the heap, so no receiver can take every size. Reading the frame from a file would raise the limit from a third of the heap to less than all of it.
Such a message could then end a busy node, where now it costs only itself. So each kind of message is bounded where it is made.

**What failed.** A fixed limit at the sender [refused answers that would have arrived](large-answer-names-healthy-servers.md). Only the receiver knows its room, so it would have to tell the sender what it skipped.

**Test.** `NettyNetworkTest.aMessageLargerThanTheLimitOnWaitingBytesArrivesWhole` and `aFrameThatTheHeapCannotHoldCostsTheNextMessageNothing`. `aMessageOfOverAThirdOfTheHeapArrives` is the `@KnownBug`.
