# One client's timeout turned other clients' writes into 500s

Status: fixed
Kind: other

**Found by** a tester of the promises.

**How it showed.** Four clients wrote one id through one router while its leader was killed. One had a timeout of 0.8 s. The patient ones got a 500 after 2.2 to 2.5 s.

**Cause.** Writes that wait for one id share a part. When one client hung up with an attempt open, the part could not be sent again, and was given up as unknown.

**Fix.** While any client waits, the router sends the part without its writes. The leader answers with the earlier attempt's receipt, or logs one that defers every write. The others are then sent again.
Only asking for the receipt would not do: its absence proves nothing until an entry commits after it.

**Test.** `ConvoysTest.oneThatLeavesDuringAFailoverLeavesNoOtherInDoubt`.
