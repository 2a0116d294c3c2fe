# An overload of slow searches gave 503s and partial answers

Status: fixed
Kind: other

**Found by** a tester of overload.

**How it showed.** 200 clients each sent a report that alone takes 0.9 s. Most waited 30 s for a 503, or for an answer that named healthy servers. None got a 429.

**Cause.** Routers took 256 searches however slow they were. A search with no `timeout` that reached its 30 s was reported as if its servers had failed, and was counted as answered.

**Fix.** Routers take no more than the servers can answer in 18 s. That rests on earlier searches, so a burst can still get in whole.
A search that lacks anything at its 30 s gets a 429 if its lane had others meanwhile, and otherwise `timed_out`.

**Test.** `AdmissionTest.aPoolThatWouldWaitPastItsDeadlineIsShedAtOnce`, and `LoadTest.searchesThatOutwaitTheirDeadlineBehindOthersGetA429` and `aSearchThatIsTooSlowAloneTimesOut`. All fail without the fix.

**Cost.** A queue of 18 to 30 s is now refused in part. A search that is too slow by itself gets a 429 on a busy router, though trying again will not help.
A share whose members live but never finish used to give a partial answer after 30 s, and now gives none.
