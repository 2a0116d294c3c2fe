# A fault just after a scroll or point in time opened could end it

Status: fixed
Kind: other promise

**Found by** the fault simulator: `ScrollSimulationTest`, points in time, seed 0.

**How it showed.** A point in time opened while one server alone was in sync, and that server lost power 0.4 s later. It came back, and the others rejoined. Then it went down again and was replaced. The next page got a 404, 30 s into a keep-alive of a minute.

**Cause.** A pin is stored without its span and keep-alive. The router sent those afterwards and waited for no reply, and the servers did not sync them. The power loss left one group's pin without them. Such a pin is told to no peer, so its versions stayed on one disk. It also lasts only for the 5 minutes of grace, so one lost message could end an idle scroll of any keep-alive. Any later search mends the pin, which is why it was rare.

**Fix.** Opening ends only when a member in sync of each group has synced the span and the keep-alive. The router asks again for up to 20 s, as in its earlier rounds, and then answers 503. Telling peers of pins without a span was the other option. It would not bring back a lost keep-alive.

**Test.** `PinnedViewsTest.aPowerLossAsAViewOpensOnOneServerLeavesItToTheOthers` and `aViewLastsItsKeepAliveThoughTheFirstWordOfThatIsLost`.

**Cost.** Opening waits for one more round to the servers, with an fsync on each, and for 200 ms more while a server is silent. A scroll with only one page does not wait. No message or format changed. A server of 0.3.0 replies before it has synced.
