# The Python client's `Document.init()` failed when its index existed

Status: fixed
Kind: other

**Found by** a tester of the clients.

**How it showed.** For a `Document` with a custom analyzer, the second `init()` got a 400.

**Cause.** The client asks `/_cluster/state/metadata/{index}` whether the index is closed, and no route served that.

**Fix.** The route gives the indexes' part of OpenSearch's answer. It was compared with OpenSearch 3.5.0 and with the client's source. The client itself was not run against it.

**Test.** `DocumentsIT.theStateOfAnIndexIsOpen`.
