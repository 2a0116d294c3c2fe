# While a server is away, growth publishes term counts that lack its listings

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** One of three servers was killed, and an index grew from 900 listings to 1,500. Complete answers were scored 11 to 12% off, by counts that the index never had, and a commoner word ranked first. That lasts until the server returns or is replaced.

**Cause.** `Census.AskCounts` asks each server only for the shares that it owns. `Publisher.recount` publishes a count with a hole once the index has grown by 5%, and `Statistics.fallShortOf` compares only the number of listings.

**Fix.** Terms are counted by share. `index.Counters` gives each share to its owner, or else to another member that is in sync, which counts it from its standby listings.
Every server works that out from one map and a list of the servers that the root's last poll found silent or unready, so the question stays one message. If a poll changes that list, the root polls again at once.

A partial count is now published only if some share has no member to count it, and only as the first count or with twice the listings of the last. Refusing those too would give an incomplete search a 503, or rank a first load by the weights of an empty index.
So the marks of a partial version stay. Below feature level 18 nobody covers.

**Test.** `ScoresInAnOutageTest.growthWhileAServerIsAwayIsCountedWithItsListings`. `KeepersTest.othersCountForAServerThatIsSilentOrHasClosedItsIndex`.

**Cost.** A cover counts for two servers, and may have to page its standby listings in, as it must for searches. While it covers, a write to any index makes the small ones count again.
