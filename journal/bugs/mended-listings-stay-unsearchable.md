# Listings that were mended or copied back stayed out of searches after a kill

Status: fixed
Kind: wrong answer

**Found by** a tester of storage.

**How it showed.** A server was killed just after the holes in its copy were filled. Gets found every listing, and searches on a green cluster missed some.

**Cause.** The search index's checkpoint names a point in the log, and takes the listings at one point to be always the same. It had saved that of the copy with holes.

**Fix.** A scan of a flawed copy gives no point to go on from. Nor does the point at which a copy or a repair started the log, which covers a copy that the scrub replaced.

**Test.** The tester's script holds. So does `EditedScanTest`, which fails without either half. It used to go on from the very start of the kept log, which is refused now.
The checkpoint and that test have since been [removed](../index-agreement.md). `IndexRestartTest.aRestartMendsAnIndexThatWasWrong` now covers listings that change with no log entry.

**Cost.** A checkpoint at exactly that start means comparing the group's listings once.
