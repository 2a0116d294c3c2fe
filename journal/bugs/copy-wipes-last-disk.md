# A server deleted its copy of a group before the new one was whole

Status: fixed
Kind: lost data

**Found by** a tester of disks, who also read the same mistake in `Member.adopt`.

**How it showed.** The other two disks failed while a returning server took a copy, and the whole group was gone.

**Cause.** The first piece of a copy dropped the group. A copy that the scrub distrusted was emptied even earlier.

**Fix.** A group has two ranges of keys. The new copy is written to the spare one, and one batch makes it the group's and deletes the old.
Saving the old rows aside, or staging the new ones and moving them, would have written a group twice, and the sender gives up after 8 s.
A distrusted copy is marked as doubted on disk. It cannot rejoin by the log, and is used only if the operator declares the holders lost.
The mark was at first made before the member had left its set, which stopped the group's writes while the coordinators were down.

**Test.** `LastCopiesTest.aCopyThatIsBeingReplacedOutlivesItsSender` and `aCopyThatTheScrubDistrustsIsKeptUntilAnotherHasCome`. Both failed before the fix.

**Cost.** Disk for one more group for each copy that is being received. The record store is format 3.
