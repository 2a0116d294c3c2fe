# A search that no server answered was a 200 with no hits

Status: fixed
Kind: wrong answer

**Found by** filling every server's disk.

**How it showed.** A client that does not read `_shards` took the reply for one with no matches. OpenSearch gives a 503.

**Cause.** Missing servers were named, however many there were.

**Fix.** It is a 503 if no share of any index was answered. That every server is named is not enough, since in a small cluster one lost group names them all.

**Tests.** `FrozenServersIT.aSearchOrCountThatNoServerAnswersIsA503`.
