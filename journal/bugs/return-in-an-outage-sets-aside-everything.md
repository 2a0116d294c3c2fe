# A lost server that returned in an outage offered superseded listings as missing

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's procedures.

**How it showed.** Loading two of its files undid 49 edits and 33 deletes.

**Cause.** No answer was taken for an empty group.

**Fix.** It [keeps its copies](../returning-servers-keep-a-checkpoint.md), and asks again until the group answers.

**Test.** `ReturnedServerIT.oneThatReturnsInAnOutageComparesAfterIt`.

**Cost.** Disk, until then.
