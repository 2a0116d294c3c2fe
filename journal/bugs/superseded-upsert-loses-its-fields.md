# A superseded upsert lost the fields that it would have created

Status: fixed
Kind: lost data

**Found by** a tester of [the order of arrival](../order-of-arrival.md), before its release.

**How it showed.** An update of `seen`, with an `upsert` that also had a title, lay in its router for 50 ms. A later `doc_as_upsert` of `seen` created the listing. The first got a noop, and there was no title. No order of the two gives that.

**Cause.** The late update read the listing that the later one had made, and was judged by its `doc` alone. In its own place it would have found no listing.

**Fix.** An update says whether it would create just its fields. Only then can it be put before one that created the listing.

**The same mistake elsewhere.** A late update with no upsert overwrote a field from a later one's `upsert`. In its own place it would have got a 404, and it now gets a 429.

**Test.** An update is [no longer superseded at all](late-upsert-loses-its-listing.md), and the tests on that page replace this one's.

**Cost.** A 429 in that race.
