# Newly listed words passed for a load, which took the deletes' credit

Status: fixed
Kind: balance

**Found by** the scale simulator, with 36 slow servers of 3,000 listings at 20 writes a second each.

**How it showed.** In two runs of three, edits and deletes stalled, for up to 10 s. Many words had lost their credit within one second.

**Cause.** In a load the root gives nearly all room to the caps. It told a load by a rise of 1% in the sum of the listed words' counts, and listing a few hundred words did that.

**Fix.** It goes by the root of the sum of squares, which rare words hardly move. Write p99 was then under 0.4 s, in one run.

**Test.** `TrendTest`.
