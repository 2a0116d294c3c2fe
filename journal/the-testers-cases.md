# All of the testers' cases

Each bug that a tester found has a script, which starts real processes and exits 0 unless the bug shows.

## On 0.4.0

All 362 ran once on builds of 0.4.0, each on four cores of a busy machine. Cases of upgrades started from 0.3.0.

| Cases | Commit | Ran | Exited 0 |
|---|---|--:|--:|
| `open`: not fixed in 0.3.0 | 48 on `cae7b95b`, 71 on `dbc5375c` | 119 | 109 |
| `recent` | 98 on `63f26174`, 31 on `cae7b95b` | 129 | 122 |
| `fixed` | `cae7b95b` | 114 | 105 |

Of the other 26, one found a bug that is now fixed, five show open bugs, three meet documented behaviour, 13 no longer fit the product, and four failed in their setup.
The only losses are the three of the known window. Later runs were on `2cf7d0fe` or `ce7ca779`, and each is one run, unless the text says otherwise. The cases that exit 0 were not checked for whether they still meet their triggers.

### Bugs

| Case | What it showed | Checked by |
|---|---|---|
| `deletes-make-searches-partial` | Ten counts were partial or refused. [That is fixed](bugs/slow-edit-takes-back-an-empty-entry.md) in `2496b90e`. | A run since, in which all 2,104 counts were whole |
| `restart-stalls-edits` | 295 of 3,983 writes took over 1.5 s, and 47 were refused. On such full cores 0.3.0 fails too, but [0.4.0 is much worse](bugs/full-cores-refuse-a-busy-listings-updates.md). Open. | Two runs of each release. The cause is from logs. |
| `k20-growth-stalls-writes` | Its 33 servers did not all start on two cores, as on 0.3.0. [Open](bugs/k20-growth-stalls-writes.md). | A copy with 24. The slowest of 66 writes took 21.5 s, and every write and search got a 200. |
| `k2-write-within-ten-milliseconds`, `k2-write-over-a-slow-link`, `k2-write-through-a-drifting-router` | A write that was given up, with its close hidden, brought back 11 of 12, 8 of 8 and 12 of 12 deleted listings. [Open](bugs/given-up-write-within-the-window.md). | Reading. Their gaps of 3 ms and 0.1 s are within the documented window. |

### Documented behaviour

| Case | What happens | Checked by |
|---|---|---|
| `refused-update-stops-delete-by-query` | A delete by query counts a match whose update got a 400 as a conflict. [Its fix was undone on purpose](bugs/refused-update-stops-delete-by-query.md). The manual and the changelog did not say so, and now do. | A second run, and one on 0.3.0, which exits 0 |
| `plain-zstd-keeps-deleted-listings` | Deleted bytes wait for a compaction. [The manual no longer promises otherwise](bugs/deleted-contacts-stay-in-dictionaries.md). | Reading |
| `small-differences` | Three of ten answers differ, as on 0.3.0. [The manual](../docs/search.md) lists `-0.0`, and highlights within a filter. The third [is OpenSearch's answer too](bugs/query-string-differences.md). | Reading |

### Cases that no longer fit

A changed copy of each was run, and all but the flipped bit's exit 0. The five copies of the outage, the memory limit, the paged-out covers, the second restart and the flipped bit were made stricter, and ran on `ea39b861`.

| Case | Why it failed | The copy |
|---|---|---|
| `returned-server-is-set-aside` | It looks a replaced server up, which is now declared lost and leaves the list | Allows that. The server returns and gets 12 groups, and writes go on after two more losses. |
| `outage-leaves-words-above-limit` | It waits for green, and health was yellow for a stuck word | Needs green within 180 s, as the case does. In two runs none of six outages refused a delete, so **the trigger was not met**. See below. |
| `any-reader-ends-every-scroll` | A tenant's `_all` now [clears its own scroll](bugs/scrolls-had-no-owners.md), which the case then reads | Opens another. The reader's `_all` ends nobody else's. |
| `load-overruns-the-memory-limit` | The load is now [refused when memory is full](short-memory.md) | Stops after the case's 100 tries, at 24,500 listings. Servers took at most 601 of 900 MiB. |
| `paged-out-covers-leave-health-yellow` | The same | Stops at 32,440, and needs whole counts whatever the colour. All eight were whole with a server dead. A second copy meets the trigger. See below. |
| `second-restart-hides-listings` | It reads the checkpoint file, which is gone | Kills the server twice, when its status first has some of its 24 groups in sync. All 12 kills of six runs came at 1 to 20 groups, and every listing was found. It is weaker in that it does not see a small base being emptied, as the case did. |
| `flipped-index-bit-deletes-listing` | It looks for a bitmap in a file that is now compressed | Maps the file with `evenkeel.mapIndex`, and needs the flip to change a count. **It exits 1**, for one wrong hit on green, which [is documented](../docs/kernel.md#when-memory-is-short). The delete by query removed its 600 matches and nothing else. See below. |
| `moving-rewrites-listings`, `moving-rounds-big-numbers` | They run the manual's first three blocks of commands, and it has gained one | Skips that block. No value changes. |
| `bulk-recreates-removed-index` | Deleting an index under a feed [can get a 503](../docs/indexes.md#deleting-an-index) | Sends it again, as 9 of 30 needed. No index comes back. |
| `restore-cases` | It splits the pin `city=New York` at its space | Uses `pin --from`. |
| `load-numbers` | `load` stores nothing, and asks for `--decimal-mark` | Accepts that. |
| `only-copies-deleted` | It waits for servers to join on each other's disks, and all six refuse | Does not wait for that. It ran twice, and all 1,000 listings could be read both times. The first run ended red, and the second green. The verdict ignores the colour. |

**The outage** refuses the deletes of those groups that get no second member in time, so it leaves a varying number of groups. The failed run did not log how many.
An earlier copy, which would also have passed on yellow, got green at 1.27x after an outage that left listings in three groups.
Another copy leaves the word in two groups, and it is levelled to 1.25x. In one group it stays at 2.35x, with the failed run's two lines in health. So that run probably met [the open bug of one group](bugs/word-of-one-group.md).

**The paged-out covers'** second copy loads 90,000 listings that fit, and then shows the servers a `/proc/meminfo` with no free memory. Counts stay whole, and health is red for the refusal of writes.
Once a server is killed, health also says that searches are partial. All eight counts got a 429, which was [a bug](bugs/covers-without-memory-refuse-every-search.md), though the copy accepts it. With the fix, all eight gave the survivors' 60,154 listings and named the dead server.
With memory back and the server still dead, all eight counts were whole, and health was yellow.

**The flipped bit's** copy has 30,000 long listings and a limit of 100 MiB, since an index of 32 MiB is never mapped. Four earlier tries failed in their setup.
In one, a bulk of 500 texts of 1,000 random words had no answer in 70 s. In three, no bitmap was found whose flip changed a count. Two of those were looked into, and had not mapped their served bases. A restart maps them, so the copy has one. Neither cause was found.

### Failed setups

Each ran again unchanged, and exited 0.

| Case | Why it failed |
|---|---|
| `old-definition-stops-upgraded-cluster` | It was given 0.3.0 as its old release, which refuses the definition. It needs `ed300521`. |
| `java-client-cannot-read-node-stats`, `high-level-client-opens-no-pit` | Both installed the clients' libraries into one checkout at once. |
| `all-indexes-closed-stops-all-writes` | The index was not in its files 40 s after the load. Why was not found. |

## On 0.3.0

All 243 cases of the time ran on `44b17a0c`, six at a time on eight cores, and 223 exited 0. None of the other 20 showed a loss or a wrong answer.

- Nine lacked CPU, and exited 0 with three or four cores to themselves. One was `restart-stalls-edits`: six at a time, 448 of 2,538 writes took over 1.5 s, and by itself the slowest took 1.1 s.
- Ten no longer fitted, or met documented behaviour. Nine of them are above. `old-map-erases-index` gave `up` too little time.
- The twentieth is below.

`outage-leaves-words-above-limit` passed, but none of its deletes was refused. A copy showed [a bug in `up`](bugs/up-waits-for-a-stuck-word.md), which is fixed.
69 cases ran again on `86087bec`, and all exited 0 but `small-differences`.

### Still open

`k20-growth-stalls-writes` could not start its 33 servers. In a copy that grew to 24 servers on `86087bec`, the slowest of 195 writes took 20.7 s, one ended in a 500, and all 111 searches were complete. The tester had seen 8.3 s at that size. Each is one run.
