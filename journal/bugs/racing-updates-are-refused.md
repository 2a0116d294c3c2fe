# Updates that race for one field get 429s

Status: partly fixed
Kind: other

**Found by** the developer who measured [the rule of bounds](../order-of-arrival.md).

**How it showed.** On a healthy cluster, 248 of 504 updates of one field through several routers got a 429, where `be0724e9` refused none of 569. So did 37 of 84 scoped users' `PUT`s of one id.

**Cause.** An update that loses a race reads the listing again, and by then a later request has written it. It is late, and only a whole write is superseded. `be0724e9` dropped such an update with a 200, which lost writes.

**Fix.** A request [reserves its place](../lines-for-an-id.md) in its router and at its leader before it reads, and later writes of the id wait for it. Nothing more is dropped, and the judge is unchanged.

**What is left.** The updates of two bulks do not wait for each other, so bulks that race for one field still get 429s. So does an update that is held up for over 10 ms before it takes its place, or whose bounds are wider than that, as on a router that is short of CPU.
A line serves a few dozen turns a second. Beside 100 `PUT`s a second of its id, 461 of a counter's 560 increments were refused. [A feed's writes](updates-pass-a-feed.md) have their own page.

**Test.** `RacingUpdatesTest`. Open: its `bulksThatUpdateOneFieldOfTheSameListingsAreNotRefused`, and `NeedlessRefusalsTest.anUpdateGoesBeforeALaterOneOfItsField`.

**Cost.** Two small messages to the leader for each update, and for each write that waits behind another of its id. Racing writes wait for each other, where they were refused.
