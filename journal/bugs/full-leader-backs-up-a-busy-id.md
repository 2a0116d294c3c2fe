# A leader whose cores are full lets a busy id's writes back up

Status: open
Kind: other

**Found by** a developer, in [the run at full size](../the-run-at-full-size.md).

**How it shows.** 288 servers took 40,000 writes a second, with 100 ids edited 32 times a second each through 29 routers. In drift, two groups' writes waited up to 35 s in the routers. Every bulk that named one of their ids waited too, and 22,200 tries of writes got a 429 on green. None was lost.
One of those leaders had 4 to 8% of its CPU idle, and the other had over a third stolen. Their other groups' writes took a few seconds at most.

**Suspected cause.** A router sends one convoy at a time for an id. The logs of the slowest show a convoy that waited its turn at the leader up to six times, was overtaken by another router's, and was sent again. Edits with external versions are all sent and stored, so a convoy grows with its wait.
Nothing takes a group's lead from a server that is only slow.

**To try.** Answer an edit whose external version is already passed without a turn at the leader. Move the lead of a group whose writes have waited for seconds.

**Test.** `BusyIdTest.inASlowGroupItsWritesWaitForTwoCommitsAtMost` is expected to fail. It shows only the first step, a wait of three commits. With paused leaders and indexes 0.9 s behind, the simulated waits did not grow further.
