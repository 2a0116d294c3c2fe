# A group's last member answers no search if most coordinators restarted as the others died

Status: open
Kind: other

**Found by** a review of the fix for [a stale server's evictions](stale-server-evicts-the-current-ones.md), whose cost it is.

**How it shows.** Two of a group's three servers and two of three coordinators lose power, and the coordinators start again. A minute later the third server still answers no search. After one coordinator's restart it does.

**Cause.** Coordinators that have restarted together may be from a backup. The survivor may then be a server that was evicted since, and the silent two may have later writes. So its eviction of them is not accepted until one answers, or both are declared lost.

**Left to try.** Let a running router vouch that it has seen no later map. That proves nothing if it was cut off with the survivor.

**Test.** Open: `OutageTest.theLastMemberOfAGroupAnswersThoughMostCoordinatorsRestartedAsTheOthersDied`.
