# A moment is restored with an old mapping if only late servers dated the change

Status: fixed
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** The repository is out of reach, and one server is paused or cut off while a field is added to a mapping. It goes on, the other servers stop, and the repository returns. A restore to a moment in the pause got a 200 and the right listings, but lacked the field. Aliases are dated in the same way.

**Cause.** A server dates a change when it hears of it. One that gets every version in turn did not know that it was late. Its date is shipped, since no server that heard in time is running.

**Fix.** The leading coordinator logs a time with each change, and the map carries it as a `ChangeDate`. A server takes that, or its own time if that is earlier.
A coordinator's clock is not [outvoted](moments-go-by-the-leaders-clocks.md), so it is never read. Each coordinator asks one server twice a second, and takes the median of the last three answers.
It adds the whole time since it asked, and 2% for drift. So a date is never too early, and is usually under 30 ms too late, which shows only if no server heard in time.

| Other options | Why not |
|---|---|
| A server that has had no word of the map for 2.5 s marks what it then hears as late | This was the first fix, and is deleted. Servers that are cut off together give each other word. |
| Each word of the map says how old it is | The age grows by a second at each level of the tree, and 2.5 s is still a guess. |
| Each node dates the commands that it sends | A command that waits out an election would be dated seconds early. |

The mark for a late date stays, and rests on versions alone. A server that skips from one whole map to a later one never saw the definitions between them, and the date says whether there were any. A change with no date is marked too.

**Test.** `LateDatesTest`, which now demands a 200, where it also took a refusal, and `TimelineTest`.

**Cost.** Once a repository has been registered, two small calls a second from each coordinator, and about 50 bytes in the map. It takes feature level 18. Until then, the moments between the last round and a change of definition are refused.
