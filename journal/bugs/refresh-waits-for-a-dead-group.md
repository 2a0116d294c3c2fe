# While one group was down, every write with a refresh took 10 s

Status: fixed
Kind: hang

**Found by** a tester of the fix to refreshes.

**How it showed.** Such a write to a healthy group got its 200 after 10 s, and after 0.1 s on `2e4dda70`.

**Cause.** A write's refresh [covers every group](refresh-covers-one-group.md), and nobody is left to take a dead group's members out of sync.

**Fix.** It waits as before for the members of the groups that it wrote to. Any other server is named in `_shards.failures` as soon as its connection fails, or it has ignored pings for 1.5 s. A shorter silence would name servers that are only starved.

**Test.** `WritesTest.aWritesRefreshNamesAnotherGroupThatIsDownAndDoesNotWaitForIt`.

**Cost.** Up to 0.2 s for each such write while a server refuses connections. If it is silent, about 2 s for the first in 10 s.
