# A round of splits can fill disks that are just under 85%

Open. There is no test yet, since the simulated disks have no compaction.

Three servers with disks of 615 MiB were at 88% when servers were added. Handovers took them under 85%, and a round of splits began at once. All three reached 100% within 25 s, twice over.
Health was red, 1,202 of 4,008 writes got a 429, and no group split in 105 s.

The cause is not confirmed. Nothing checks beforehand that a half fits. So a member may copy it, give up at 85%, delete it and begin again, while each deletion starts a compaction that needs room of its own.
Handovers alone took the same disks to 97% for a moment. A fix should compare the free bytes with what the half and that compaction need, and not only read the disk's level.
