# A dead server changed scores, pages and min_score totals

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers. `RedefinitionIT` had shown it, and had been changed to look away.

**How it showed.** With one of four servers killed and no writes, all 20 searches changed their best score, and over half their first page.

**Cause.** Terms were counted again without the dead server's listings: for a small index, for an old count, and by a new root, which had no versions.

**Fix.** A count is published only if every owner answered with a ready index, or the index has grown by 5% all the same, or there is none yet. The root hands each version to the next two
servers, and inherits from them after a restart.

That still counted growth without the absent listings, until [other members covered for them](absent-server-skews-scores.md).

**Tests.** `KeepersTest`. `RedefinitionIT.theRootsDeathChangesNoScoreAtEitherRouter` compares searches through two routers, with no writes. We first put back that
class's earlier comparison, and it failed: it follows writes, and a refresh renews the weights at once only on its own router, and half a second later on others. `RecountScheduleTest` asserted that age earns a count during an absence, and now asserts the opposite.

**Cost.** Two more servers hold up to 32 MiB of versions.
