# While a server is away, edits and deletes change no weight

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** One of three servers was killed, and a feed replaced half of 900 listings. A word that was new since then weighed as if one listing had it: 2.91 for 0.32. Complete answers came in the opposite order, with no limit in time.
A server whose search index is closed has the same effect.

A second tester showed the same with no server away. One of three had no room for its search index, and so stayed in sync with that closed. After growth of 21%, a word in 3,000 listings outranked one in 20.

**Cause.** Nobody counts an absent owner's listings, so `Publisher.isWhole` is false. `RecountSchedule.isDue` then recounts only for growth.

**Fix.** [Another member counts](absent-server-skews-scores.md) the absent owner's shares.

**Test.** `ScoresInAnOutageTest.editsChangeTheWeightsWhileAServerIsAway`. `KeepersTest.othersCountForAServerThatIsSilentOrHasClosedItsIndex`.
