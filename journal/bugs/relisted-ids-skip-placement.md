# A listing whose id was once deleted skipped the two-choice rule

Status: fixed
Kind: balance

A tester of balance emptied an index and wrote 15 listings under ids that one server had served. All went to that server. A client that deletes before each insert got hash placement throughout.

A write kept its tombstone's server, so that a search in flight could not count the old listing on one server and the new one on another. With tombstones kept for good, that would have been for ever.

No wait alone is safe, since a search may name the newest map for as long as it runs. So `Graves` uses what makes a second move safe. A generation is published only once every member can search all
that came before it. When a generation that follows the delete has settled, after 6 s, the id is placed by the rule, and the entry rules out older maps. If no batch of moves follows a delete, the leader logs an empty one.
The tombstone of an id that never existed needs no wait.

An id that comes back sooner stays where it was, like an edit: that is about 7 s, and 10 ms more for each group. The tester's script waits only 3 s, and so still shows [15, 0, 0]. With 9 s it gives [5, 5, 5].

The wait was checked again. Its first second lets one batch follow a run of deletes. The other 6 are not needed for a right answer, since the entry rules out older maps whenever it is logged. They are needed for searches to finish:
a search may name a map for 5 s, and one that names a map which is ruled out starts again. With a wait under 3 s, a feed that deletes and lists ids again all the time would restart every search that takes over about 2 s, each time.
An id that stays where it was still claims its room, so the bound holds, and the cost is a move later. The wait stays.

A new leader knows of no batch, so its first such write keeps its server and brings one about.

`MovesTest` has three tests. The two that expect a new server fail without the fix.

It costs at most about 100 empty publications a second in the whole cluster, while there are deletes and no moves.
