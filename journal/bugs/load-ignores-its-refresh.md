# `load` reported success although servers had not confirmed its refresh

Status: fixed
Kind: wrong answer

**Found by** reading the code.

**How it showed.** A stub whose refresh named a missing server showed it: exit 0, though the rows might not be searchable there.

**Cause.** Only the reply's status was read.

**Fix.** The refresh is repeated until no server is missing. After two minutes `load` names them, and exits with 1.

**Test.** `FaultsTest.aLoadWaitsForTheServersThatItsRefreshLacked`.

**Cost.** None.
