# One restored definition stops every server for over 20 s

Status: open
Kind: crash or hang

**Found by** a tester of the fixes to search answers.

**How it shows.** A restore of 100 analyzers that share 1,200 synonym rules is accepted. Other indexes then get 500s and 503s for 23 s. Nothing is lost.

**Cause.** Each server builds a new definition's analyzers on its replication loop, and a restore may have a thousand times the usual steps.

**Fixes left to try.** Build definitions on another thread, before the map is handed on. None was tried.

**Test.** `HugeDefinitionIT`, marked as a known bug.
