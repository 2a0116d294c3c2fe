# A task started after its client had hung up

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults.

**How it showed.** A client gave up on a background delete by query while the list of tasks could not be reached. It started after the cut, and deleted a later write. Nobody had its id.

**Cause.** `Tasks.start` waited up to 15 s for the board, and then started without asking for the client.

**Fix.** It asks the request's permit once the board has the task.

**Test.** `LongOperationsIT.aTaskDoesNotStartOnceItsClientHasHungUp`.

**Cost.** None.
