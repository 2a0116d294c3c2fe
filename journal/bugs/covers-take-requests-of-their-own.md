# Covering a slow server takes requests of its own

Status: open
Kind: other

**Found by** `TickTest`, once [trios](../trios.md) were off by default.

**How it shows.** With one slow server, each server gets 114 requests a second for 100 ticks. The test allows 110. A dead server's covers take about 840 further requests where they took none. No answer is wrong.

**Cause.** The rota let a cover join the request that its server gets from its own relay. [Routing by forecast](../routing-by-forecast.md) gave that up, counting on three neighbours for each cover. Without trios there are up to ten.

**Fix, not tried.** Count a request to another range in the forecast's price of a cover, or let relays join such covers again.

**Test.** `TickTest.aRootThatHasSentTwoFramesOnOneTickStillAgreesAboutTheRota`, and two cases of `ForecastTest`, with their limits unchanged.
