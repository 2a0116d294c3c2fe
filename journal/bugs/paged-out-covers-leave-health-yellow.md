# Health stayed yellow while a third of the listings could not be searched

Status: fixed
Kind: other promise

**Found by** a tester of storage.

**How it showed.** A load left standby bases on disk, with no memory to page them in. One of three servers died. Counts gave 59,892 or 30,108 of 90,000, as partial answers, and health said that neighbours answered.

**Cause.** A group counted as searchable once it was reconciled, wherever its bases were. And a failed paging in failed the whole request, with the server's own shares.

**Fix.** Bases on disk count as needed, so a load is refused before they cease to fit. If memory is lost later, the server reports whose listings it cannot page in, and health is red when that leaves a share with nobody. A request loses only those owners' shares, and no stack trace is logged for each.

**Test.** `FullMemoryTest.searchesArePartialOnceAnOwnerIsGoneWhoseCoversCannotBePagedIn`, `LoadResidenceTest.itCountsAsNeededAndIsReportedWhileItWouldNotFit` and `PagedOutCoversTest`.

**Cost.** None measured.
