# After a server's restart, a reindex leaves out listings for a delete that came before it

Status: fixed
Kind: lost data

**Found by** a tester of connectors. 0.3.0 has it too.

**How it showed.** A delete by query of the destination matched nothing, and was answered. A reindex with `conflicts=proceed` began at once through another router, and one server restarted. 256 to 477 of 3,000 listings were counted as conflicts and never copied, with `"failures": []`.

**Cause.** A leader told followers of the latest delete as an age, and they counted that back from when they handled the message. So the delete moved later by the message's delay.
Once that server led, the delete seemed to follow the task's start, and [matched everything](unrelated-delete-empties-a-reindex.md).

**Fix.** A delete also carries the epoch and the group's time at which its first leader dated it, which no member changes. A task's start is on the same clock. That clock can only lose time, so a delete whose epoch and time are no later than the start's came first.

**Test.** `ReindexBesideDeletesTest.allAreCopiedAfterAnEarlierDeleteThoughAServerRestarts`, also with a delete that matches every copy.

**Cost.** Two more numbers for each delete in a message of level 18.
