# A write of two lost servers was dropped if they stopped before the links healed

Status: fixed
Kind: lost data

**Found by** reading the limits of [forked maps](../forked-maps.md).

**How it showed.** Two servers of a group took writes with no coordinator, were declared lost by the other side, and were stopped. At their return, a write to an id that the cluster had also written was in neither the cluster nor a file.

**Cause.** The map had not forked, so `Leftovers` went by terms. A write made apart has the old term, however late it is.

**Fix.** In a group that lost two holders, whatever differs is contested, unless the store proves that its last write came before the declaration. The proof is the file `CLEAN-STOP`. A server writes it once it has stopped taking writes and the leading coordinator's map shows that it is not lost. It names the run, and counts only while the store's kept map names that run too. At first it was empty, and deleted before the next join; but a release that does not know the file leaves it there. A checkpoint gets its own. `Trust` is the one value that comes of all this.

| Also considered | Why not |
|---|---|
| Never trust the terms of a lost server | Every ordinary loss would set aside all that was since edited |
| Compare the times of the writes | The two sides' group clocks are unrelated |
| Leave a note when the coordinators fall silent | A kill or a full disk can prevent the note, and then a write is lost. A missing proof only sets more aside |

**Test.** `LeftoversTest.aWriteThatTwoLostHoldersMayHaveTakenApartIsContested` and the three after it, and `ReturnedServerIT.soDoesOneThatWasKilledBeforeItLearnedOfIt`, in which a pause stands for the partition. `ForkBehindACutIT` takes writes behind a real one, with coordinators on both sides.

**Cost.** Two holders that crashed, or were stopped by an earlier release, and return after being declared lost, also set aside the old copies of what has since been edited or deleted. A stop takes up to 1 s longer when no coordinator answers.
An index that the cluster has deleted meanwhile is set aside whole, in the groups that may have had writes apart or lost every holder. A deposed coordinator confirms no stop (`CleanStopTest`).
