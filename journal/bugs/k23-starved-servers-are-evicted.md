# Starved servers were evicted, and new ones marked down

Status: fixed
Kind: other

**Found by** [the run for width](../the-run-for-width.md), and repeated by growing three servers towards 33 on two cores.

**How it showed.** In four minutes, two live founders were evicted, and new servers were marked down ten times.

**Cause.** A founder stalled for about 0.6 s every few seconds, and once for 1.7 s. Its peers went by its last answer alone, and gave no patience for entries.
The coordinators took a server that awaited its first copies for an evicted one, and gave it 1 s.

**Fix.** A peer whose answers have paused three times in 20 s gets full patience, until it has been prompt for 3 s. Patience counts for entries too. A group that has all its copies is no evidence against its new member.

At first only that peer got the patience, for 20 s. In the fault simulator, a server that was cut off then evicted its sound peer. Now peers that are late beside it get as much.

**Test.** Two cases of `FailoverTest` and one of `CutOffLeaderTest` fail without the fix. In one more run of that growth, with the first version, nobody was evicted or marked down.

**Cost.** A server that stutters and then freezes holds writes up for as much as 8 s, where it was 2.6 s. If it leads their group, they [got a 503 after 4 s, until a later fix](k37-failure-on-starved-cores.md). One that stutters and takes no entries does so for 14 s. A stall of over 7.5 s still evicts.
