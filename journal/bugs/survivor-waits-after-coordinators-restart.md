# A group's last member answers no search if most coordinators restarted as the others died

Status: open
Kind: other

**Found by** a review of the fix for [a stale server's evictions](stale-server-evicts-the-current-ones.md), whose cost it is.

**How it shows.** Two of a group's three servers and two of three coordinators lose power, and the coordinators start again. A minute later the third server still answers no search. After one coordinator's restart it does.

**Cause.** Coordinators that have restarted together may be from a backup. The survivor may then be a server that was evicted since, and the silent two may have later writes. So its eviction of them is not accepted until one answers, or both are declared lost.

**What we tried.** We let one coordinator that never stopped vouch for the map. The survivor then answered.
But take a second run, in which that coordinator and the survivor are cut off. The others evict the survivor and go on, their servers stop, and their coordinators are put back from a backup of the instant of the cut.
All three coordinators have the same map, and the change accepted the stale server's eviction of the two that had the writes. So we took it out.

**Why no fix is possible.** Every running node sees the same in both runs: a silence, and then two coordinators with the old log. The survivor's answers are right in one and lack acknowledged writes in the other.
A router's word proves nothing either, since it may be cut off with them. Only the two silent servers can tell, or an operator with `declare-lost`.

**Test.** Open: `OutageTest.theLastMemberOfAGroupAnswersThoughMostCoordinatorsRestartedAsTheOthersDied`. The second run is `ForkedMapTest.norIfACoordinatorThatNeverStoppedWasCutOffWithIt`.
