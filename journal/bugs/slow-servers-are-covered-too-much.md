# Slow servers are covered more than they need be

Status: fixed
Kind: other

**Found by** putting back three fault tests whose limits or setup had been changed with [early hedges](../hedging.md) and [routing by forecast](../routing-by-forecast.md). No answer is wrong.

| Test | Limit | Was |
|---|---|--:|
| `FanOutTest.aServerThatCannotKeepUpStillDoesMostOfWhatItHasTimeFor` | 55 to 80 frames of the 100 that it has time for | 15 |
| `FanOutTest.aSlowServerIsHedgedWithinTheBudget` | Under 336 further requests | 400 |
| `StutteringTest.falseAlarmsSoonStopCausingCoversOnIdleMachinesToo` | Under 200 covers | 396 |

**Cause.** A slow server was relieved by the narrow margin even when it had nothing to do, so it got only a trial every 300 ms. With sparse searches every frame was such a trial, and was then hedged.
And idle time paid for hedges even where live servers kept stopping for 120 ms, so that their neighbours were as likely to be stopped.

**Fix.** An owner with nothing to answer is relieved only by the wide margin, and gets one frame in ten that it has time for. A request is overdue by what its server was expected to take, up to two medians.
Slack is divided by the detector's doubt, which grows while live peers miss pings.

**Tried first.** Spare CPU earned less as fewer hedges helped. Half of them did seem to help in that test, so it left 317 covers.

**Test.** The three above, with their limits unchanged.
