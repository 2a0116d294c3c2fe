# A blank name deleted an index, and a null query every listing

Status: fixed
Kind: lost data

**Found by** a tester of indexes and aliases.

**How it showed.** With an empty variable in a script, `DELETE /a/_alias/%20` deleted the index `a`, `DELETE /,` deleted every index, and a delete by query
with `"query": null` emptied its index. Each got a 200.

**Cause.** `Params.list` dropped blank parts, and an empty list had a meaning: all indexes, all tasks, or, for an alias action, `remove_index`.
The query parser reads a null as a key that was left out.

**Fix.** `Params.names` refuses a blank part and a bare `-`, and every list of indexes, aliases, actions or nodes goes through it. An alias action
says outright whether it removes indexes. A write by query refuses a null `query`, `must`, `filter`, `should` or `must_not` at any depth. `DELETE /*,-ALIAS`
is a 400, since it spared nothing. An `_msearch` header with `"index": []` keeps the URL's index.

**Test.** `BlankNamesIT`. Every row got a 200 before.

**Cost.** A list with a stray comma is a 400. So is a search or count with `"query": null`.
