# An index's deletion was carried out after its client had hung up

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults.

**How it showed.** A router could not reach the coordinators for 3 s, and an operator's client gave up. After the cut, its deletion erased an index that had been written since,
its alias switch undid an acknowledged one, and its first write created a deleted index again.

**Cause.** The permit was asked once, and the command was then retried for 8 s. One that waited in a connection had no expiry. Mappings, drains and pins asked no permit.

**Fix.** Every change that a client asks for carries its permit. The router takes a ticket from the leading coordinator, asks the permit, and sends the command with the ticket, which is good for 1 s.

**Test.** `GivenUpChangesTest`. The tester's script went from 6 of 6 to 0 of 6.

**Cost.** One more round trip for each change to the map, a write's new field included. A change can still be taken in the second after a hang-up.
