# Timed edits on 48 machines

**The questions, written before the run.** On 48 servers of two cores, 0.3.0 answered the typical search in 41 ms with no writes, and in 211 ms beside 6,670 writes a second. With timed edits and cheaper writes, in turns with 0.3.0 on the same machines:

1. At 4,000 searches and 6,670 writes a second, is p50 under 60 ms and p99 under 150, or is each within 1.3x of the same machines with no writes?
2. At 8,000 searches, is none refused, and is write p99 under 1 s? 0.3.0 refused 28%.
3. Does a steady write cost the servers 3.5 ms of CPU, where it cost 7?
4. Where does the time go now, and why are the last servers last?
5. Do the promises hold beside that load, through one paused and one killed server?

One machine cannot say. Its servers share cores, one clock and one disk, their messages take no time, and their stalls are signals that we chose. Timed edits rest on bounds between clocks, and on how late a real index is.
48 servers is the size at which the fault was measured, and the smallest with four ranges.

**The plan.** A cluster at feature level 18 cannot go back to 0.3.0, so the same machines hold two clusters, each loaded by its own build. One rests while the other is measured, three times each.
