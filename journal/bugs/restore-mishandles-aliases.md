# A restore left a shared alias on one index, opened it too early, and could not be run again

Status: fixed
Kind: lost data

**Found by** a tester of the manual's procedures, and a tester of the operator's tools.

**How it showed.** An alias of two indexes found half its listings after both were restored. An alias existed before any listing did, so an edit through it was overwritten by the backup.
A second run failed with `--definition`, or with a decimal in the mapping.

**Cause.** Aliases were created with the index, and only if unused. `--definition` was refused for any existing index, and decimals were parsed in two ways.

**Fix.** An export names the indexes that shared each alias. Aliases are added last, by a second run too, if they cover only those. Where that cannot be told, the exit code is 1. `--definition` is accepted if the index matches it.
A tester of this fix found aliases on a restore that had refused rows. It gets none (`RestoreIT.aRestoreThatLacksListingsGetsNoAlias`).

**Test.** `RestoreIT`: `anAliasOfSeveralIndexesCoversThemAllAgainAndNoneTwice` and `aRestoreWithADefinitionBringsItsAliasesAndCanBeRunAgain`; `FaultsTest.aRestoreMixesItsListingsAndGivesItsAliasesLast`.

**Cost.** Exports are format 2. Those of format 1 name no sharers, so they join no alias that is in use.
