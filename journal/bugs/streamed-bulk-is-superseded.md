# A streamed bulk's line was superseded by a write that its client had seen

Status: fixed
Kind: lost data

**Found by** a tester of [the order of arrival](../order-of-arrival.md), before its release.

**How it showed.** A client sent a bulk from a generator. Meanwhile it wrote an id, got the reply, and then made the bulk's line for that id. The line got a noop, and was dropped.

**Cause.** A request is dated by its head, so the line looked concurrent with the write. A single write's head names its id, but a bulk's says nothing of its lines.

**Fix.** A bulk is superseded only by writes that were committed after its last byte came. Otherwise its late lines get a 429, as they did before. Messages of feature level 16 lack that date, so nothing is superseded until the level has risen.

**Test.** `TwoRoutersIT.aStreamedBulksLineIsNotSupersededByAWriteThatItsClientHadSeen`.

**Cost.** So do those of a bulk that was too large for a frozen router's socket.
