# Searches are held for half a second while groups have two copies

Status: fixed
Kind: other

**Found by** a developer, in [the run at full size](../the-run-at-full-size.md).

**How it shows.** 20 of 288 servers were lost. For the three minutes of the rebuild p99 was 600 ms, and about 200 once it had ended. In the slowest searches, 420 to 560 ms went on waiting for edits, though the servers logged few such waits of their own.

**Cause.** In a pair, a follower that has been in doubt for 50 ms insists on the edit, which is then due in 0.5 s at the latest. A leader that is only slow soon brings that forward with a step. But a search that came in between had already been answered, with word to its asker to keep it for the whole 0.5 s.

**Fix.** An asker is told to keep an answer only for as long as a step can be ahead. For a later time the search waits at the member, where a step ends the wait. Its effect on machines has not been measured.

**Test.** `TimedCoversTest.aPairsLeaderThatIsOnlySlowHoldsASearchNoLongerThanItself`.

**Cost.** None when the leader is silent: the search waits as long, at the member.
