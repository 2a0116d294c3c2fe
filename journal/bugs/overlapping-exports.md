# Two exports to one file destroyed it

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** The slower export went on writing into the file that the faster had finished.

**Cause.** Both used the draft `FILE.partial`.

**Fix.** Each has a draft of its own, through `DurableFiles`. Without `--overwrite`, a file that appears meanwhile is kept. An export also asks for its index by its own name, and fails if that was replaced meanwhile, since it could have taken another's definition.

**Test.** `FaultsTest.anExportThatOverlapsAnotherLeavesAWholeFile`.

**Cost.** The draft of an export that is killed outright stays until it is deleted.
