# A moment is restored with an old mapping if only a paused server dated the change

Status: open
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** The repository is out of reach, and one server is paused while a field is added to a mapping. It goes on, the other servers stop, and the repository returns. A restore to a moment in the pause gets a 200 and the right listings, but lacks the field. Aliases are dated in the same way.

**Suspected cause.** A server dates a change when it hears of it. One that was only paused, and gets every version in turn, [does not know that it is late](../latest-is-a-place.md#limits). Its date is shipped, since no server that heard in time is running.

**To try.** Date each change once, in the coordinators' log, and carry that date in the map.

**Test.** `LateDatesTest.aChangeKeepsItsTimeThoughOnlyAServerThatWasPausedIsLeftToShipIt` is expected to fail.
