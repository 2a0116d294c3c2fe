# A listing whose id was once deleted skipped the two-choice rule

Status: fixed
Kind: balance

A tester of balance emptied an index and wrote 15 listings under ids that one server had served. All went to that server. A client that deletes before each insert got hash placement throughout.

A write kept its tombstone's server, so that a search in flight could not count the old listing on one server and the new one on another. With tombstones kept for good, that would have been for ever.

No wait alone is safe, since a search may name the newest map for as long as it runs. So `Graves` uses what makes a second move safe. A generation is published only once every member can search all
that came before it. When a generation that follows the delete has settled, after 6 s, the id is placed by the rule, and the entry rules out older maps. If no batch of moves follows a delete, the leader logs an empty one.
The tombstone of an id that never existed needs no wait.

At first an id that came back sooner stayed where it was, for about 7 s, and the tester's script, which waits 3 s, still showed [15, 0, 0]. A shorter wait was rejected: ruling out a map that searches may still name starts them again.

No map has to be ruled out, though. From the moment that the batch is published, the id comes back as if that batch had moved it: its old server in older maps, and the chosen one from that generation on.
It claims room like an edit of a moved listing. The script gives [5, 5, 5].

An id still stays where it was until that batch is published, which is about 1 s and 10 ms for each group after the delete, and for 6 s after a move of its own, since an owner remembers only one. It claims its room there, so the bound holds.

A new leader knows of no batch, so its first such write keeps its server and brings one about.

`MovesTest` has four tests. The three that expect a new server fail without the fix. The fault simulator was also run with every id taking another server whenever it may:
no search showed an id twice in 1,500 seeds. With a generation that was one too early, 40 of 300 seeds failed.

It costs at most about 100 empty publications a second in the whole cluster, while there are deletes and no moves.
