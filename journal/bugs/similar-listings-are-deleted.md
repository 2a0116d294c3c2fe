# A delete of what is unlike a text took the listings that were like it

Status: fixed
Kind: lost data

**Found by** a tester of ranking.

**How it showed.** After 6,000 of 12,000 listings were edited to "Night nurse", `more_like_this` found none, and a delete of its negation emptied the index.

**Cause.** It chose its words by the statistics, which can be ten minutes old. A word that they lacked was left out.

**Fix.** A search counts the words in a preliminary search (`WordCounts`). A write by query refuses the query, and also a `min_score` that rests on statistics: see [the audit](../exact-writes-by-query.md).
Recounting sooner was not tried: it would still blur rare words.

**Test.** `ExactWritesByQueryIT.similarListingsAreFoundByWordsThatTheStatisticsLack` and `everyWriteRefusesAQueryThatIsNotExact`.

**Cost.** One more round to the servers for each `more_like_this`, not measured. A scroll still goes by the statistics, since its id has no place for counts.
