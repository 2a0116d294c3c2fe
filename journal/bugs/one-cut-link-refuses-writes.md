# One cut link made a green cluster refuse writes

Status: fixed
Kind: crash or hang

A tester of the core cut the link between the first server and the other one of its zone. They share no group, so nobody was evicted. For as long as it lasted, 633 of 4,000 writes got a 429.

The first server takes the census, and the tree had one way to each server. The cut-off one spent its last deal and never got another.

A server that gets no answer from one below it now asks that one through a third, and knocks on the direct link each time until it answers. Every question that goes down the tree gains from that.
A leader whose writes wait also asks for a census itself, since the server that lacks room may be unable to.

`TreeTest.aServerThatOnlyItsParentCannotReachIsAskedThroughAnother` failed before the fix. The tester's case then refused no write.

The first question after a cut still misses the server. Until the link heals, each takes one more hop.
