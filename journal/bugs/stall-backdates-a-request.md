# A stall in the router backdated a request, and its write was refused

Status: fixed
Kind: other promise

**Found by** `HugeDefinitionIT`, once in the full checks.

**How it showed.** One client wrote one id again and again while the router collected garbage, and got a 429 for "a later request".

**Cause.** `DatedReads` read the clock, and then asked the kernel how long the socket had been quiet. A stall between the two dated the request that much too early, before the client's previous one.
The earlier tolerance of 0.25 s had hidden it. Sixteen copies of the test side by side showed it in seven clusters, each with a stall of 21 to 82 ms just there. Three thousand pauses by signal did not: collections stop a thread at just such calls.

**Fix.** It asks again if the clock moved by over 2 ms meanwhile.

**Test.** `HugeDefinitionIT`, unchanged. Requests are now dated by [bounds](../order-of-arrival.md), which `DatedReadsTest` holds.
