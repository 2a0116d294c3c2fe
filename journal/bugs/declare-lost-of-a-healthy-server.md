# `declare-lost` takes a healthy server without a word

Status: not shown
Kind: lost data

**Found by** a tester, who read it in the code.

**What came of it.** The command does take a healthy server, but no loss follows from the code. The map refuses to give up a running server that has a group's only current copy.
The server's disk is left as it is, and its copies [are deleted](only-copies-deleted.md) only after the members have confirmed theirs. If every holder is declared lost,
the group [asks that disk](replaced-member-not-asked.md) once it runs again. The cost of the slip is a rebuild, and refused writes if a group is left with one member.

A refusal would need a probe, because the map shows a server as up for seconds after it has died. That was not built.
