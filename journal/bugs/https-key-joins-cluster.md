# The routers' HTTPS key was enough to join the cluster

Status: fixed
Kind: security

**Found by** a tester who checked what the code assumes of its libraries.

**How it showed.** A server started with `https.pem` and `https.key` as its node certificate, at a stopped server's address, was sent all 200 listings.

**Cause.** Only the accepting end of a connection demanded `clientAuth`. The dialling end took any server certificate of the cluster's authority, and a
connection carries requests both ways.

**Fix.** `NodeTrust` judges the peer as a client at both ends. Checking the name `node.evenkeel.invalid` was the other choice, but `certify` signs any name.
`MutualTls` is the only place that makes contexts for links between nodes, coordinators' included.

**Test.** `NettyNetworkTest.theHolderOfAnHttpsKeyIsSentNothingWhateverNameItsCertificateHas`.

**Cost.** None. Node certificates have always had both purposes.
