# The final checks of 0.4.0

A tester who wrote none of the code ran both on `5e836939`, once each, on four cores of a busy machine. [The testers' cases](the-testers-cases.md) and [the timing against 0.3.0](cost-of-the-fixes-in-0.4.0.md) have their own pages.

## Clients under faults

The scripts and checkers are a tester's own, and they caught all 11 errors that were planted in the records. No promise that they reach was broken.

| Run | Faults | Acknowledged writes | Reads | Writes with a 429; a 503; an unknown outcome |
|---|--:|--:|--:|--:|
| Three copies | 23 | 8,258 | 8,711 searches | 873; 273; 72 |
| Two copies | 5 | 3,009 | 6,062 searches | 284; 19; 32 |
| External versions beside other writes | 10 | 1,727 | 17,693 | 550; 0; 0 |

Ten of the 429s were [needless](../docs/replication.md#needless-refusals). With three copies, 14 searches were partial, 49 got a 503 and ten a 429.
These runs had no disk fault, power cut, split, backup or scoped user, and timed no failover. Four records on `63f26174`, with 56 faults, had power cuts and whole restarts too, and broke no promise either.

After [the last fix](bugs/covers-without-memory-refuse-every-search.md), a developer ran the same scripts with another seed on `ee6b3f35`. No promise was broken.

## A rolling upgrade from 0.3.0

`EVENKEEL_BRIEF=1 bin/try-upgrade` exited 0 after 14 restarts, with one node taken back. 22,369 writes were acknowledged, 102 were refused, and one had an unknown outcome.
None of 35,990 searches failed or was partial. The 2,767 that were sent to a restarting router are counted apart. The worst word peaked at 1.28x while all nodes were healthy, and at 1.58x otherwise.
