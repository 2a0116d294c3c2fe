# Covering a slow server takes requests of its own

Status: fixed
Kind: other

**Found by** `TickTest`, once [trios](../trios.md) were off by default.

**How it shows.** With one slow server, each server gets 114 requests a second for 100 ticks. The test allows 110. A dead server's covers take about 840 further requests where they took none. No answer is wrong.

**Cause.** The rota let a cover join the request that its server gets from its own relay. [Routing by forecast](../routing-by-forecast.md) gave that up, counting on three neighbours for each cover. Without trios there are up to ten.

**Fix.** Dead and lastingly slow servers are covered by [a rota](../routing-by-forecast.md#a-rota-for-what-lasts) again, which chooses as the forecast does.

**Test.** `TickTest.aRootThatHasSentTwoFramesOnOneTickStillAgreesAboutTheRota`, and two cases of `ForecastTest`, with their limits unchanged.
