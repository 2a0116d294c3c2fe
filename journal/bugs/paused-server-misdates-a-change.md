# A moment is restored with an old mapping if only late servers dated the change

Status: partly fixed
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** The repository is out of reach, and one server is paused or cut off while a field is added to a mapping. It goes on, the other servers stop, and the repository returns. A restore to a moment in the pause got a 200 and the right listings, but lacked the field. Aliases are dated in the same way.

**Cause.** A server dates a change when it hears of it. One that gets every version in turn did not know that it was late. Its date is shipped, since no server that heard in time is running.

**Fix.** A change is acknowledged once every server has it, or after 3 s. So a server that has had no word of the map for 2.5 s marks what it then hears as late. If no other server dates the change, the moments before it are refused.

**What is left.** Servers that are cut off together give each other word, and so do not know. Dating each change once, in the coordinators' log, would end that. But the coordinators' clocks are not [outvoted](moments-go-by-the-leaders-clocks.md), so one wrong clock would misdate every change.

**Test.** `LateDatesTest`, in which `andThoughOnlyTwoThatWereCutOffTogetherAre` is expected to fail.

**Cost.** If every server was without word until a second before a change, the moments between the last round and that change are refused.
