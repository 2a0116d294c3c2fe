# Spring Data could not create, upsert or update by query

Status: fixed
Kind: other

**Found by** a tester of clients.

**How it showed.** Calls that OpenSearch takes got a 400: a create, an upsert, a conditional update, a bulk update with its source, `updateByQuery` and `getTemplate`.

**Cause.** The Java clients spell these otherwise than the REST manual. They send `version=-4` with a create, `doc_as_upsert` in the URL, `if_seq_no` in the body, `_source` in the action line, `routing=null`, and `flat_settings`.

**Fix.** Each spelling is obeyed. An update by query changes no source, so it may ignore `routing`. A delete still refuses it. A first attempt guessed at an empty `routing` and `flat_settings=false`, and the case's rerun showed both wrong. `indices` in an `_msearch` header and `terminate_after: 0`, which the tester sent by hand, still get a 400 that names them.

**Test.** `ClientsSpellingsTest` failed without it.

**Cost.** None.
