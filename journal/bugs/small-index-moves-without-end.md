# A small index beside a large one moves its listings without end

Status: fixed
Kind: balance

**Found by** a developer, in the rehearsal of [the run at full size](../the-run-at-full-size.md).

**How it shows.** 18 servers held 3.6M listings. A second index of 100,000 was loaded, and then took 100 writes a second. For two minutes 4,400 listings moved a second, which is each of them five times over. Its writes waited up to 10 s and some got a 429, on green. The large index's write p99 rose from 0.4 s to 2.6.

**Cause.** Leaders sized their moves by all indexes together. The small one's words, with means of 50, were held to the 1.15x that suits the large one's means of 2,000. Placing cannot reach that, so there was always a hot word. A batch had one move for each 600 listings of the server, which was 6% of the small index there, and so it made hot words faster than it cured them.
Two more rules had the same mistake: the margin within which two servers tie for a listing, and the test of whether a word is in a burst.

**Fix.** `Levels` keeps each word's own index's floor and size, and those four rules use them. With one index nothing changes.

| 90,000 listings beside 3.6M, on 16 machines | Listings moved | Write p99 in two steps after the load, ms |
|---|--:|--:|
| Before | 653,000 | 6,083; 4,020 |
| After, twice | 11,100; 11,100 | 389; 186, and 188; 162 |

The old build ran first, and once. The load itself is no quicker, at 22 to 26 s.

**Left as it was.** Whether a load is under way goes by the growth of all listings, so a small index's load still has moves beside it. They are the 11,000 above.

**Test.** `SmallBesideLargeTest`.

**Cost.** None was seen.
