# After a group went on from an older disk, a third of its listings were in no search

Status: fixed
Kind: wrong answer

**Found by** a tester of disks.

**How it showed.** Gets found 1,200 listings and `match_all` 798, with no server named, while health was green.

**Cause.** The older copy's listings named an owner that the map had since dropped. Searches ask only for the shares of the map's owners, and moves start only from those.

**Fix.** The command `Recover` carries the owners that the winning log names, and the map takes them back as leaving owners in the version that restarts the group. So no search sees the group without them.

**Test.** `LastCopiesTest.aGroupThatGoesOnFromAnOlderCopySearchesTheOwnersThatTheCopyNames`, which failed before the fix.

**Cost.** A new command in `map.log`.
