# Updates that race for one field get 429s

Status: open
Kind: other

**Found by** the developer who measured [the rule of bounds](../order-of-arrival.md).

**How it showed.** On a healthy cluster, 248 of 504 updates of one field through several routers got a 429, where `be0724e9` refused none of 569. So did 37 of 84 scoped users' `PUT`s of one id.

**Cause.** An update that loses a race reads the listing again, and by then a later request has written it. It is late, and only a whole write is superseded. `be0724e9` dropped such an update with a 200, which lost writes.

**Left to try.** Have a leader take the waiting updates of one id in the order of their arrival, so that fewer are passed.

**Test.** Open: `NeedlessRefusalsTest.anUpdateGoesBeforeALaterOneOfItsField`.
