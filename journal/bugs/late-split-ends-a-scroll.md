# A server that split a group late ended a scroll with a 404

Status: fixed
Kind: other promise

**Found by** `ScrollSimulationTest`, seed 1.

**How it showed.** A scroll of 8 s got "this scroll has expired", although no disk had been lost.

**Cause.** A server was cut off while group 16 split into 16 and 36. A scroll then began, at sequence number 36 in the one half and 37 in the other. The server's copy was still of both, and its pin took the span of the lower half.
When it did split, group 36 inherited that span, and the server told its peers of it. They changed their sound pins to match. The next page asked for the true span, so each member began its pin anew, and none had the old versions.

**Fix.** A span comes with the depth of the range that it is of, both from a search and from a peer. A copy that has yet to split so far is not told it, and keeps all that is replaced. It has nothing to tell its peers until it has split and each half has heard its own span.

**Not chosen.** Ignoring a peer's word once a pin has its span. The wrong span would still reach a member that has none yet, and the late copy would keep the wrong versions.

**Test.** `PinnedViewsTest.aServerThatSplitsLateEndsNoScroll`.
