# All of the testers' cases on 0.3.0

Each bug that a tester found has a script, which starts real processes and exits 0 unless the bug shows. Most had not run since their bugs were fixed.
All 243 ran on `44b17a0c`, six at a time on eight cores.

| Cases | Ran | Exited 0 |
|---|--:|--:|
| Open at 0.2.0 | 13 | 12 |
| Found at `2e4dda70` | 116 | 110 |
| Earlier | 114 | 101 |

None of the other 20 showed a loss or a wrong answer. Nine lacked CPU, seven no longer fit the product, three meet documented behaviour, and one is an open bug.

## Starved cores

The cores were 97% busy on average. Logs show servers that took 15 s to start, and heartbeats that were held up for 3 to 6 s.
Each case ran once more, unchanged, with three or four cores to itself, and exited 0.

| Case | Six at a time | By itself |
|---|---|---|
| `restart-stalls-edits` | 448 of 2,538 writes took over 1.5 s, the slowest 10.4 s, and 8 were refused | The slowest of 2,032 took 1.1 s, and none was refused |
| `resigning-drops-shown-writes` | A new cluster's first write got a 503: the coordinators did not answer | None of 18 shown writes was undone |
| `split-makes-searches-partial` | Part of the first bulk got a 503 after 9 s | None of 141 searches was partial. No bulk of its feed ended meanwhile |
| `full-disks-break-the-index` | The load filled no delta in 150 s | None of 23 searches was partial |
| `large-examples-kill-the-router` | No reply in 100 s. No node exited | Answered |
| `copy-wipes-last-disk` | The returning server had not joined within the case's 20 s | All 1,200 listings are left |
| `orphans-after-rollback` | The server's recovery ended just after the case's 40 s | Gets and searches find all 1,200 |
| `replaced-member-not-asked` | Still red after 60 s, with groups recovering and 951 listings readable | All 1,200 are left |
| `many-routers-collapse` | The case's own client paused for 3.7 s | Goodput under overload is 0.60 of the peak's for each CPU second. The case fails under 0.5 |

## Cases that no longer fit

A changed copy of each exits 0.

| Case | Why it failed | The copy |
|---|---|---|
| `second-restart-hides-listings` | It reads the checkpoint file, which is gone | Stops the server 0.3, 1, 2 and 4 s after it joins. All 155,600 listings are found |
| `flipped-index-bit-deletes-listing` | It looks for a bitmap in a file that is now compressed | Flips a bit in the middle of the file. Answers are right, and the restart refuses the file. It does not damage memory |
| `moving-rewrites-listings`, `moving-rounds-big-numbers` | They run the manual's first three blocks of commands, and the manual has gained one | Skips that block. No value changes |
| `bulk-recreates-removed-index` | Deleting an index under a feed [can get a 503](../docs/indexes.md#deleting-an-index) | Sends it again, as 5 of 30 needed. No index comes back |
| `old-map-erases-index` | It gives `up` 10 s, and a router now rehearses before it listens. So `declare-lost` reached nobody, also on idle cores | Gives it 35 s. All 500 listings are read |
| `restore-cases` | It splits the pin `city=New York` at its space, and `York` is rightly refused | Uses `pin --from` |

## Right refusals and documented differences

| Case | What happens |
|---|---|
| `load-numbers` | `load` stores nothing, and asks for `--decimal-mark`. A copy that accepts this exits 0 |
| `only-copies-deleted` | All six servers refuse another's disk, and delete nothing. The case waits for them to join |
| `small-differences` | Three of ten answers differ from the case's. [The manual](../docs/search.md) lists two: `-0.0`, and highlights within a filter. The third [is OpenSearch's answer too](bugs/query-string-differences.md) |

## Still open

`k20-growth-stalls-writes` grows to 33 servers on two cores, and they did not all start in its four minutes, even with those cores to itself.
A copy that grows to 24 shows [the bug](bugs/k20-growth-stalls-writes.md) on `86087bec`: the slowest of 195 writes took 20.7 s, one ended in a 500, and all 111 searches were complete. The tester had seen 8.3 s at that size. Each is one run.

## A case that passed without its trigger

`outage-leaves-words-above-limit` exits 0, but none of its deletes is refused now, so it leaves no word to level. A copy leaves out the deletes of the groups that have both stopped servers.
In three outages, health was green 38 to 52 s after the restart, with the word at 1.26x to 1.27x. Leaving only one group's listings showed [a bug in `up`](bugs/up-waits-for-a-stuck-word.md), which is fixed.
The other cases that exit 0 were not checked for this.

## On later code

`86087bec` changed term counts, covers, the routers' writes and restores. 69 cases of those parts, of upgrades and of overload ran on it, four at a time.
All exited 0 but `small-differences`, as above. The copy of `old-map-erases-index` ran only on this commit, as did the one that leaves one group's listings.
