# A lone member resigned to an older disk, and undid writes that gets had shown

Status: fixed
Kind: wrong answer

**Found by** a tester of the core.

**How it showed.** A follower synced a write, and was cut off before it heard of the commit. A get showed the write. The other two members crashed, and one came back with an older disk. The follower resigned to it, and the write was gone.

**Cause.** A lone member asked its successor only for the commits that it knew of, if it had been in the last set that could commit. In a set of three, the other two can show a write without it.

**Fix.** Only that set's leader goes by its own knowledge, since it made every commit. Any other member requires every entry that it has from that set's time.
That also covers a successor that came back empty, and has copied only the applied entries.

Keeping the shortcut for the follower of a pair would be safe too. It was left out, since its leader has all its entries anyway. Nothing else gives up a log by a follower's commit: a recovery takes the best of all the holders' logs.

**Test.** `ResignationTest.itHandsItsGroupToNoDiskFromBeforeTheEdit` read the old version before.

**Cost.** If only the lone follower has some uncommitted entry, the group's writes wait until its links are back.
