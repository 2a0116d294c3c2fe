# What a bulk costs a router

All figures are for `load` of 15,000 real listings (104 MB, six requests of 2 MB at a time) into six servers, as the router's CPU time from
`/proc`, on 28 cores that other work kept busy.

A warm router spent about 200 µs on each listing of 7 KB. Half of that is the check against the mapping, which parses the JSON and hashes its
words. Splitting the body, HTTP, the loop that sends the parts, the network and the collector share the rest, none with over a sixth. So
`WriteSender` was left alone, at about 15 µs.

The surprise was a router's *first* load, which is the one that a new user sees: it cost eight times as much. Each batch was checked by a
parallel stream on every core. Nearly all the extra time was in those threads, and it went away with fewer of them, which points to
their contending for the profiling counters of code that is not yet fully compiled.

| One thread checks | First load: CPU | First load: time | Third load: CPU |
|---|---|---|---|
| About one listing, as before (two runs) | 25.7 s, 19.9 s | 9.0 s, 8.1 s | 3.5 s, 2.9 s |
| 0.5 MB | 23.2 s | 5.9 s | 3.9 s |
| 1 MB (chosen; two runs) | 15.0 s, 14.5 s | 5.7 s, 5.4 s | 2.7 s, 2.9 s |
| The whole slice | 13.5 s | 5.7 s | 2.9 s |

One thread for the whole slice is as cheap, but a lone client with large bulks would then use one core.

## Deleting by query

Fetching each page while the last is being deleted, 10,500 of those listings go in 0.8 s, or 1.6 s on a cluster that has just started.
The 4.9 s measured before (on three servers) also had the older search index, so the gain of the overlap by itself is not known. Once deletes waited for the
moves that keep the words level (`7544f1c`), three runs took 4.2, 1.6 and 2.8 s, with the machine's load average above 50.
