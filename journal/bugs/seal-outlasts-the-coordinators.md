# An index takes no writes if the coordinators fail while it is being deleted

Status: open
Kind: crash or hang

**Found by** a review of the manual and the journal.

**How it shows.** The coordinators lose their majority after they have [sealed the index](../../docs/indexes.md#deleting-an-index). The deletion gets a 500 or a 503. Until they return, every write to the index gets a 429 after 20 s. Reads and other indexes go on.

**Suspected cause.** No server can know whether the deletion was committed, and a write that it acknowledged could be erased. Any atomic commit blocks so, and no fix is known while the coordinators decide a deletion.

**Test.** `LastingServiceTest.anIndexTakesWritesAfterItsDeletionFailedWithTheCoordinators` is expected to fail.
