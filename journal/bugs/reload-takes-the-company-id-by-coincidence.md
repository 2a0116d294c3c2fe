# `load` went back to `company:id` if one job's guid happened to equal it

Status: fixed
Kind: lost data

**Found by** a tester, who read the change that prefers a feed's `guid`. That was never released.

**How it showed.** Job 1 was of company 1. The next load of the feed took its ids from `company:id`, and so doubled jobs, or stopped and advised an option that replaced some.

**Cause.** One listing whose id equalled that field counted as proof that the index had its ids from there.

**Fix.** It counts only if it has a `guid`, and that is not its id. A second tester found the first half missing, with another file's `id` column in the index.

**Test.** `FeedsIT.aGuidThatHappensToBeItsEmployersIdChangesNothing` and `norDoesAnotherFileWhoseIdsHaveThatName`.
