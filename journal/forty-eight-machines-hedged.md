# Forty-eight machines, with hedges from slack

**The questions, written before the run.** On 48 servers of two cores and 200,000 listings each, with 960 writes a second and TLS:

1. What rate holds with p99 under 100 ms, now that [hedges are paid from slack](hedging.md) and [work flows by forecast](routing-by-forecast.md)? The target is 20,000, and p99 under 50 ms at 2,000. The release held none.
2. Where does the tail's time go: the ticks, the relays, the last server or the fetch?
3. What do a frozen and a destroyed machine cost, and do the promises hold?

One machine cannot say. Its servers share cores, so a cover takes its time from the very servers that it is meant to relieve, and its stalls are signals that we chose.
The simulator forecasts a p99 of 49 to 63 ms at 2,000 and 93 to 289 at 20,000, but it fits the last run at only five of nine rates. 48 is the size of that run, and the smallest with four ranges.

**The plan was to meet the one-machine target first, and it was not met.** With 12 servers on 12 cores, one three times as slow and all stalling, 80% of the calm peak had a p99 of 90 and 114 ms in two steps of 60 s, and 547 ms over five minutes.
That step fell twice into a lasting queue. We ran anyway, with a fourth question: does that happen on servers that have cores of their own?
