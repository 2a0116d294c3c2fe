# A message of over 128 MiB was dropped by its sender

Status: fixed
Kind: crash or hang

**Found by** reading the fix for [a stranded coordinator](raft-batch-strands-a-coordinator.md).

**How it showed.** That fix bounded two kinds of message. Any other of that size would still have been dropped and sent again for ever.

**Cause.** The limit on waiting bytes was also the limit on one message.

**Fix.** No receiver can take every size, since a message is delivered as objects in its heap. So each kind is bounded where it is made, and a sender refuses any of over 128 MiB, which is the room that every node has for those that are arriving.
It logs an error, and a call whose request or reply that was fails at once, with the reason. No request is known to make one: the definitions in a whole map have 8 Mi characters at most.

We first sent every size, and had the receiver skip a frame of over a third of its heap. The sender could not tell that from a loss, and sent it again.

**Test.** `NettyNetworkTest.aMessageOfNearlyTheLargestSizeArrivesWhole`, `aLargerRequestOrReplyFailsItsCallAndNoOther` and `aFrameThatTheHeapCannotHoldCostsTheNextMessageNothing`.

**Cost.** A receiver with a heap of over 384 MiB could have taken a larger message. A message that is no call, or that takes a detour, is only logged.
