# A snapshot of 20M listings finished no group in 19 minutes

Status: fixed
Kind: crash or hang

**Found by** a tester of the limits, with listings of 130 bytes, beside searches on a busy machine. The other two causes were found by reading.

| Cause | Fix |
|---|---|
| A page had 20 listings, which suits 3 KB each. With short ones its own cost was most of the work, and the scan rested 15 times that. | A page has about 64 KiB, in 20 to 250 listings. |
| The sixteenth of a core was only a ceiling. On a crowded machine the scan shared a sixteenth with every other job, and got a sixteenth of that during a repair. | It is the floor too. |
| A snapshot failed five minutes after its first trouble unless a group had ended since, though it was uploading all that time. So two failovers failed it if a group took longer. | `Holdup` counts at most 15 s of each try. One that never ends a group still gives up. |
| The log said that everything was shipped while an index's first snapshot was being taken. After 15 to 30 minutes the servers discarded the entries that its log begins with, and the first round had to scan the whole index. | It says no more than the start of that snapshot. |

Three servers on four shared cores had 200,000 listings of about 120 bytes, and one client searched in a loop. A first snapshot took 51 and 43 s with 0.3.0, and then 9 and 7 s on the same folders. The runs did not alternate, and the searches' times were not measured. It has not been run at 20M.

**Test.** `UploadTest.shortListingsAreReadInPagesOfAboutAsManyBytesAsLongOnes`, `HoldupTest`, and `LogBeginningsTest.theServersAreNotToldToDiscardWritesSinceAFirstSnapshotThatIsStillBeingTaken`.

**Cost.** A snapshot takes its sixteenth of a core during a repair too. Servers keep the writes of a whole first snapshot. A repository that fails only after long tries is given four of them.
