# The Python client's `Document.init()` fails when its index exists

Status: open
Kind: other

**Found by** a tester of the clients.

**How it shows.** For a `Document` with a custom analyzer, the second `init()` gets a 400.

**Cause.** The client asks `/_cluster/state/metadata/{index}` whether the index is closed, and no route serves that. No fix was attempted.

**Test.** `DocumentsIT.theStateOfAnIndexIsOpen`, marked as a known bug.
