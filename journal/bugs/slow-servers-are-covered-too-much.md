# Slow servers are covered more than they need be

Status: open
Kind: other

**Found by** putting back three fault tests whose limits or setup had been changed with [early hedges](../hedging.md) and [routing by forecast](../routing-by-forecast.md). No answer is wrong.

| Test | Limit | Now |
|---|---|--:|
| `FanOutTest.aServerThatCannotKeepUpStillDoesMostOfWhatItHasTimeFor` | 55 to 80 frames of the 100 that it has time for | 15 |
| `FanOutTest.aSlowServerIsHedgedWithinTheBudget` | Under 336 further requests | 400 |
| `StutteringTest.falseAlarmsSoonStopCausingCoversOnIdleMachinesToo` | Under 200 covers | 396 |

**Cause.** Hedges are free while machines are idle, as they are in these tests, and the forecast's covers draw on no budget. The last two rows may be the fair price of that, but nobody else has checked it.
The first matters most: a slow machine should cost the cluster only the capacity that it lacks. It was not run with busy neighbours.
