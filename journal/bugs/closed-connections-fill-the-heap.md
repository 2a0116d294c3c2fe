# Closed connections kept their half-read messages, and filled the heap

Status: fixed
Kind: crash or hang

**Found by** checking the code's assumptions about Netty.

**How it showed.** Twenty broken sends of 32 MiB held 728 MiB with no connection open, and the node ran out of heap.

**Cause.** A task that Netty schedules belongs to its thread, not its channel. So the idle timer kept a closed connection for up to a minute, with the array for a large frame. No budget counted those arrays, so open connections could do the same.

**Fix.** Netty's `IdleStateHandler` is the timer, and a close drops the frame. `Arriving` limits all such frames to a third of the heap, and caches give way to them. One that does not fit is skipped, and its sender tries again.
Pausing the connection would lose nothing at first, but Linux ends a connection that is not read for 5 s, and with it the messages beside the large one.

**Test.** `NettyNetworkTest.brokenAndStalledSendsOfLargeMessagesDoNotFillTheHeap`. `BufferLeaks` now fails any test class that leaks a Netty buffer in its own JVM.
