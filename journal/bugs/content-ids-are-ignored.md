# `--content-ids` was ignored for rows with an `_id`

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** A second feed replaced the first one's listings, under the option that should keep them.

**Cause.** The option only turned off the guess of an id field, and a row's `_id` came before that.

**Fix.** It is a choice of its own, which looks at no id. An export refuses it, since its deletes and versions belong to its ids.

**Test.** `FeedsIT.contentIdsOutrankARowsOwn`.

**Cost.** Such a feed gets other ids than before.
