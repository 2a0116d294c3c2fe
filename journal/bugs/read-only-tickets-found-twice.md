# On Kubernetes, empty disks founded a second cluster while the tickets lasted

Status: fixed
Kind: wrong answer

**Found by** reading the manifests.

**How it showed.** Within 30 minutes of `init`, pods on new volumes made a green, empty cluster, unless the operator had deleted the tickets' secret.

**Cause.** A coordinator founded first, and only warned if it could not delete its ticket. A mounted secret is read-only. The test gave the pods a writable folder.

**Fix.** [A ticket must be deleted before it founds](../founding-tickets.md). On Kubernetes that is done through the API.

**Test.** `ContainersIT.podsOnEmptyDisksFoundNoSecondClusterWhileTheTicketsLast`, against a stand-in for the API, and `FoundingTicketsTest.aTicketThatCannotBeDeletedFoundsNothingAndStopsNoRestart`.

**Cost.** The coordinators' pods have a service account, which may patch one secret.
