# A change to an index during a failover gave writes a 500

Status: fixed
Kind: other

**Found by** a tester of the clients.

**How it showed.** While one server was frozen, a bulk that brought a new field got `write_outcome_unknown_exception` for the items of that server's groups. elasticdump ignores failed items, so its restore was short. Once [dynamic fields outdated no write](../outdated-writes.md), a new alias still did it to 46 of 200 items.

**Cause.** The attempt at the frozen leader was never answered, and the next leader declined the part as outdated. The router then stopped sending, so the first attempt stayed in doubt. A deleted index, a full disk and a fruitless wait for balance ended the same way.

**Fix.** The router withdraws such a part. Once that is logged, the refusal is certain, and an outdated write is checked and sent again.
A bulk also looks for a failure among all of a part's results. It looked at the first, so after a split a write could pass an earlier one of its id that was in doubt.

**Test.** `RefusalsInDoubtTest`.

**Cost.** One small log entry for each such part.
