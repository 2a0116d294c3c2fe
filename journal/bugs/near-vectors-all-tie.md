# `knn` could not tell very near vectors apart

Status: fixed
Kind: lost data

**Found by** a tester of ranking.

**How it showed.** Of 100 vectors a millionth apart, the five nearest were any five, and a delete within `max_distance` took 100, not 3.

**Cause.** Both went by the score, a float that is 1 for every squared distance under 3e-8.

**Fix.** `Node.Within` compares the distance as a double. The `k` nearest are chosen by a score that keeps a float's relative precision at any size. No boost takes part in matching any more. Hits with equal scores are still shown in the usual order of ties.

**Test.** `ExactWritesByQueryIT.vectorsThatScoreTheSameAreToldApart`.

**Cost.** A new node in plans, from level 16. Before that, searches go by the score and writes refuse `max_distance`. Each match of a radius is measured once more.
