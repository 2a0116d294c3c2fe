# `load` replaced another feed's listings

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, and a tester of the manual's procedures.

**How it showed.** A second file with the same values of `id` replaced all 100 listings of the first, with exit 0, if its first 20 rows did not collide, or if the servers were down when it started.

**Cause.** The guard read 20 rows, let alike rows outvote strangers, and took a read that failed for an absent listing. The summary then counted every replacement after any pause as a resend.

**Fix.** A pass of its own compares every row that has a guessed id with the index, and one stranger refuses the file. A failed read is asked again. A row that matched nothing is sent as a `create`, so a feed that arrives
meanwhile is safe too. A row counts as resent only after an unknown outcome. Since one stranger is enough, likeness is judged by pairs of words, so that a small edit of a long text is not one.
A tester of this fix then overwrote a feed through a sentence that every row had, so such values hardly count (`FeedsIT.aSentenceThatEveryRowHasMakesNoTwoAlike`).
A third feed beat that too, and [the judgement was removed](k6-load-guesses-wrongly.md).

**Test.** `FeedsIT.oneOtherListingAnywhereUnderTheFilesIdsRefusesIt`, `FaultsTest.aListingThatCannotBeReadIsNotTakenForAbsent` and `aListingThatArrivesAfterTheCheckIsNotReplaced`.

**Cost.** Loading guessed ids into an existing index reads the file a third time, and reads each listing from the cluster. A feed in which one listing was wholly rewritten needs `--id-field`.
