# A moment was misdated on two machines, or by a server that heard late

Status: fixed
Kind: wrong answer

**Found by** a review of the known limits of backups.

**Cause.** Of two machines, neither can [outvote](moments-go-by-the-leaders-clocks.md) the other's clock. And a change of definition was dated by the first server that had it, among those that were left, even if that had been down at the time.

**Fix.** [Such moments are refused](../latest-is-a-place.md#moments-that-nobody-can-date), and `latest` has every write.

**Test.** `WrongClocksTest.momentsAreRefusedWhileTwoMachinesDisagreeAndLatestHasEveryWrite` and `ForgottenDefinitionsTest.aChangeThatOnlyALateServerHasDatedLeavesItsMomentsUnknown`.

**Cost.** The refusal lasts until the faster clock's last reading has passed.
