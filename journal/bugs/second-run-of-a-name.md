# A second run of a server's name brought deleted listings back

Status: fixed
Kind: lost data

**Found by** a tester of the manual's caveats.

**How it showed.** Two of three servers and a router were cut off, and one of the two was started again elsewhere. Deletes were acknowledged 7 s later, while the far
router still showed all 40 listings. Once the cut healed, the two runs took the name from each other for ever.

**Cause.** `Fence` took any new boot id as proof that the old run grants no leases, and so skipped the extended lease. `Registration` took the name back from whoever had it.

**Fix.** A boot id names the run's seat: the kernel's boot, the network namespace and the listening socket. Only a later run in the same seat proves that the earlier one
stopped. A run that has lost its name takes it back only once the coordinators mark the other as down.

**Attempts.** We first removed the shortcut altogether. Two of `RejoinTest`'s cases then took 10 s where they allow 5 s and 8 s, after a plain restart in place. We also
thought of comparing addresses, but a replacement often inherits its address, and a disk's identity is copied with a snapshot.

**What no fix removes.** If every in-sync member of a group is declared lost or replaced while it runs behind a partition, nobody is left whose lease they need. They go on
answering their side, as they must when only the coordinators are down.

**Tests.** `LeasesTest.aRunThatWasReplacedBehindAPartitionStillCountsAsGrantingLeases` and `SecondRunTest`.

**Cost.** When two members are lost together and one returns in another seat, as after a reboot, the group's writes wait up to 10 s, where they waited 2.6 to 5 s.
`RejoinTest` keeps a server's seat across a loss of power, so its 5 s holds for a crashed process and not for a reboot.
