# Checking the promises from outside

The simulator shares its authors' picture of the system, and runs neither Lucene, RocksDB, Netty nor the
HTTP layer. `verify` was written apart from the rest, from the promises and the API page. docs/verify.md is
its manual, and docs/guarantees.md has the results.

## One writer per id, not a general linearizability search

A general checker searches the orders of concurrent writes, which is exponential in the writes of unknown
outcome, and faults make many of those. It was not built. Instead each id has one writer, whose
revisions can apply only in rising order. The check is then one pass that keeps the newest revision
acknowledged or shown by each moment.

That order rests on the promise that a 504 is never applied after a later write, so it tests that promise
too. It does not hold for a request with no reply, and such an id is retired unless it has external
versions. Concurrent writers are covered by races on one condition, where at most one may win.

Hits alone cannot show a share answered twice, since the router drops repeated ids. So there is a fixed
population with known totals, and a facet on the id of the changing listings.

## Planted bugs

Each was a patch to a scratch copy, run once with `--seed 1 --listings 6000`.

| Bug | Faults | Violations |
|---|---|---|
| `Leader` acknowledges as soon as it has logged | `broken-last-write` | 11 lost writes, 171 older versions, 2 undone deletes, 67 late searches |
| `Standing.leased` is always true | `cut-off-leader`, by freezing | **none** |
| The same | `cut-off-leader`, by cutting links | 65 older versions, 1 lost write |
| `Search` shows a hit that it has fetched before without confirming it | `pause-server` | 1 older version, in a run of 4 s |
| A late owner's answer is merged beside its covers | `pause-server`, `pause-zone`, `kill-server` | 31 wrong totals, up to 6,183 for 3,000 |
| `Fence` does not wait out an extended lease | `isolate-majority` | **none** |

The first guess was that freezing each side in turn would do for a partition. It does not: the leader woke,
with no lease check, and still gave no stale answer. Most likely it read the new map from its sockets
first. Hence the proxy, with a hosts file per node so that it knows who is calling.

The last bug is still not caught. It needs a lone member to gain a partner and take writes within the 10 s
of the extended lease, and on that overloaded machine writes stalled for 26 s.

## What it found

| Finding | Seen | Outcome |
|---|---|---|
| A damaged store file passed `open`, and the first read of it ended the process | Seeds 100 and 200, `damage-store` | The server sets the store aside and copies its groups. |
| A full disk ended the process when a Lucene merge met it first | `full-disk`, 1 of 4 traced and 1 more likely | A failed merge no longer does. |
| Two live coordinators waited for a dead third for over 6 minutes, so no server could be evicted | Seed 300 | Still a limit. Health now names the coordinator that cannot vote, and `wait_for_status=green` waits for it. |
| The worst word is above 1.3x on a green cluster after a server joins empty | Every run | Documented. The figure is reported, not judged, until the end of a run. |
| A search that hits a listing with a write in flight at a failed leader waits for the next leader | In 3 of 14 kills of a server or zone, a search took 2.6 to 3.1 s. The cause is inferred, not traced. | Documented. Answering sooner could show an older version. |

In seed 300 all three coordinators restarted. One came 0.4 s too late for the election, and so dropped its
store to rejoin. A partition delayed that, health turned green, and the leading coordinator's zone was
killed 2 s later. In seed 202 a zone was killed 2 s after a coordinator's restart, and 237 of 886 answers
were incomplete, probably for the same reason. `verify` waits for green between faults, so since the change
to health it no longer strikes in that window, except in `storm`.

On separate machines nothing broke a promise, but two mistakes cost evidence. The nodes' logs were on the
disks that lost power, so the 7 s write stall after the first cut could not be traced. And the `bench` runs
slipped against a fixed timetable of faults: both freezes began outside a measured window, and a zone was
killed at 70% of the peak, just after another server's restart. That accident shed 60% of the searches.

Two faults were the checker's own. A reader could ask for an empty list of ids, and the 400 counted as a
violation. A reader could also start before any block existed, which ended two runs without a verdict.
