# Late updates passed, or were superseded by, updates that they did not commute with

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** A held-up upsert got a `noop` and lost its title, after one later update had created the listing and a second had set its field. A late update passed a later one with `if_seq_no`, and a late `+=` on a string passed another.

**Cause.** Each was a hole in the tables of which update may pass or replace which. A condition counted only for its update's own fields, and a script was an addition by its text alone.

**Fix.** No update is superseded, wholly or in part. One passes another only if they commute. A condition, a creation or a failure concerns every field, and an addition is one only once it has run on numbers.

**Test.** `OrderOfArrivalTest.norDoesALaterWriteDecideAnEarlierOutcome` and `anUpdatePassesOnlyThoseThatItCommutesWith`.

**Cost.** Updates that race for one field get 429s: see [the measurements](../order-of-arrival.md#measurements).
