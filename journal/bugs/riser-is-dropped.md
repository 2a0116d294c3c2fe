# A trending word was dropped from the steered list every minute

Status: fixed
Kind: balance

**Found by** an audit after [drift on 288 servers](../the-run-for-rate.md).

**How it showed.** A word in 3% of writes had 251 listings on one server, and a mean of 116. It was far from tracked, so no promise was broken.

**Cause.** The drop is reproduced in the placement model, though the 2.16x is not. A riser was steered for a minute from when it was last sampled, and servers sample no steered word. So it was dropped each minute until it was spotted again.
Meanwhile the hollowed servers took 250 moves a second each. Moves prefer recent listings, among which those with the word had been passed over for a minute.

We first blamed the sample of 500 writes a second. But that has the word 15 times, and 8 suffice. With rising and hollowing together, and without the fix, the placement model kept it at 1.2x to 1.3x from a mean of 32 on, on 30 servers.

**Fix.** A riser gets another minute whenever its sum has risen by 1%. [A second cause](trending-word-piles-up.md) of such a pile was found and fixed on real processes. Drift has not been run on machines since.

**Test.** `WordListTest.aRiserStaysSteeredWhileItsCountRisesThoughNoServerSamplesIt`, and `SimulationTest.aRisingWordStaysSteeredFromMinuteToMinute`, which runs the real bank and steward on 24 servers. Without the fix it loses the word at 121 s.
