# Five small faults of aliases and tasks

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients, against OpenSearch.

| How it showed | Cause and fix |
|---|---|
| Removing `live*,-live` removed `live` | Removal had its own matching. It shares that of `GET _alias` |
| `must_exist` passed if any one name existed | Each plain name must, in each index. A tester of the first fix found that one index was enough |
| `nodes=_all` or `_local` listed and cancelled no task | They were taken for patterns |
| The Java client's rate `1.0E7` was a 400 | Exponents are read |
| A throttled write by query stayed listed, and held 8 MiB, for up to an hour after a hang-up | Its pause looks at the client too |

**Test.** `SeveralIndexesIT.removingAliasesHeedsAMinusAndEveryNameThatMustExist` and `LongOperationsIT.aThrottledTaskEndsWhenItsClientHangsUp`.

**Cost.** None.
