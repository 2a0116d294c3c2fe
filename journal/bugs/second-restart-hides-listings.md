# A second restart left acknowledged listings out of searches

Status: fixed
Kind: wrong answer

**Found by** a tester of the kernel.

**How it showed.** A server was killed while its index resumed. Searches then lacked 144 to 415 of 155,600 listings, in 6 runs of 10.

**Cause, fix, test and cost** are those of [the same bug as another tester found it](second-stop-hides-listings.md).
This script timed its kill by the size of the checkpoint, which no longer exists. It was rerun with the kill at the moment when the server has rejoined some of its groups.
