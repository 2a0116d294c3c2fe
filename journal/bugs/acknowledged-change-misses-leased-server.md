# A cut-off server showed an index after its deletion was acknowledged

Status: fixed
Kind: wrong answer

**Found by** a tester of the core under faults.

**How it showed.** Two servers and a router were cut off. An index was deleted, or its alias moved, with `"acknowledged": true`. For up to 4 s more, that router answered from the old index, in 4 of 4 runs.

**Cause.** The change waited only for servers that the map took to be running. An evicted server is marked down after 1 s, but its lease can last for 10 s.

**Fix.** A server confirms a change only once it has outwaited the leases that it gave to removed members, as it does before a commit. A server that is marked down but still in sync must confirm too.

**Test.** `LeasesTest.noChangeOfTheMapCountsAsSpreadWhileARemovedMemberCanAnswer`. It calls the new wait, so it cannot run without the fix. The tester's script is what showed the difference.

**Cost.** While some group's writes wait for a lease to end, a change waits too, and after 3 s is answered with `"acknowledged": false`.
