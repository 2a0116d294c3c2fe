# Spring Data could not create, upsert or update by query

Status: fixed
Kind: other

**Found by** a tester of clients.

**How it showed.** Calls that OpenSearch takes got a 400: a create, an upsert, a conditional update, a bulk update with its source, `updateByQuery` and `getTemplate`.

**Cause.** The Java clients spell these otherwise than the REST manual. They send `version=-4` with a create, `doc_as_upsert` in the URL, `if_seq_no` in the body, `_source` in the action line, an empty `routing`, and `flat_settings`.

**Fix.** Each spelling is obeyed. A `routing` that is not empty is still refused, since ignoring it would widen a delete. `indices` in an `_msearch` header and `terminate_after: 0`, which the tester sent by hand, still get a 400 that names them.

**Test.** `ClientsSpellingsTest` failed without it.

**Cost.** None.
