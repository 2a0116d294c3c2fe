# A few searches are refused at a tenth of the peak

Status: open
Kind: other

**Found by** a developer, in [the run at full size](../the-run-at-full-size.md).

**How it shows.** In drift, 288 servers were green, with half of their cores idle. Of 419,674 searches at 2,000 a second, 311 got a 429, "too many searches are waiting". They came a few at a time, in 51 of the 210 seconds. At 8,000 a second without drift none did.

**Cause.** Not traced, as routers do not log what they shed or the credit that they had. We first suspected that the 29 servers that drift hollows had set the credit. But it goes by the 37th slowest.

**To try.** Log the lane, the credit and the searches in hand at a refusal, and run drift again. The deletes that it sends begin with searches for 200 hits on one server, which may fill the lane of costly searches.

**Test.** None. It has shown only on those machines.
