# Six small wrong answers about aliases and definitions

Status: fixed
Kind: wrong answer

A tester of indexes found the first five, and the last was read in the code. Where OpenSearch has the request, the answer was checked on 3.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| `add` to one index and then `remove` from `*` left the alias on none | A removal saw the request's own additions | It takes only aliases that the index had before |
| A query on `_index` did not match an alias | The parser knew only the index's name | It tries the aliases too |
| Changing the analyzer of a field called `analyzer` built nothing | Jackson's `findValuesAsText` does not look inside a match | A walk of the whole mapping |
| A field added during a redefinition did not apply to earlier listings after the switch | The edition kept the field's mapping version | `PUT _mapping` begins a new edition under the same task |
| A field stated without its `search_analyzer` kept it | Only the options that were given were compared | One that is left out means its default |
| A `_redefine` that switched was a 400 if another began before its router looked | A definition kept only the latest | It keeps the eight before too |

Two differences from OpenSearch remain. It lets `ignore_above`, `coerce`, `ignore_malformed` and `copy_to` change in place; here that is a 400 that names `_redefine`, because a stored listing
must always index alike. And with `must_exist: false` its `remove` does take an alias that the same request added, which is not copied.

## Tests

`DefinitionsIT`, and in `EditionsTest`, `aFieldThatIsStatedMeanwhileBeginsTheEditionAgainAndAppliesToEveryListing` and `anOutcomeIsKnownThoughAnotherRedefinitionHasBegun`.

## Cost

A redefinition starts again if a field is added by hand meanwhile. A `PUT _mapping` that restates a field in part is refused. A definition has a new key, `earlier`.
