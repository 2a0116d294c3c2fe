# Writes that waited for a seal held up those to other indexes

Status: fixed
Kind: crash or hang

**Found by** reading the [seals](../deleting-an-index.md).

**How it shows.** The coordinators stop while `a` has a seal, and a feed goes on writing to it. A write to `jobs` then takes 19 s. The feed's refusals say that too many writes are waiting.

**Cause.** A router has one window for each group, and the parts that the seal held filled it. Leaders also kept those parts, in room that all indexes share.

**Fix.** A leader declines such a part before it keeps it, and the router takes it out of the window. The refusal names the deletion.

**Test.** `DeletionsTest.aSealThatOutlastsTheCoordinatorsHoldsUpNoOtherIndex`.
