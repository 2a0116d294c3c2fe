# A stream of changes to a definition held a bulk up without end

Status: fixed
Kind: hang

**Found by** a tester of clients and a tester of the core.

**How it showed.** With `_meta` changed twenty times a second, a bulk had stored nothing after 130 s.

**Cause.** [The one rule for outdated writes](../outdated-writes.md) refused a write after any change but a dynamic field. The router checked its whole slice again each time, with no limit. That was known, and wrongly judged harmless.

**Fix.** `WritableVersions` excuses every change that no write reads. The router halves what it takes on after each refusal, and gives a 429 after 40 passes without an outcome. Its special case for aliases is gone.

**Test.** `MovedAliasTest.aChangeThatNoWriteReadsDuringEveryTryCostsAWriteNoMore`, which also restores the bound on tries under new aliases, and `aWriteThatEveryTryFindsOutdatedIsRefused`.

**Cost.** New fields that are stated faster than one write takes give it a 429.
