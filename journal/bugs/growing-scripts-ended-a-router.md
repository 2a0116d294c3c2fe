# Scripts that grew their listings ended a router

Status: fixed
Kind: crash or hang

**Found by** sending scripts that double a string.

**How it showed.** Four bulks of 100 kB, whose 500 scripts each made a listing of 2 MB, ended a router with an `OutOfMemoryError`.

**Cause.** Updates were taken and charged by the size of the listings that were read. An update by query looked at what it held only after a whole part of its page.

**Fix.** What a script adds is charged as it is made, or the update gets a 429. Both send what they have once it reaches 4 MiB. Comparing strings now counts towards a script's work too.

**Test.** `BulkCostsTest.whatScriptsAddIsChargedAndSentAFewAtATime`, `aScriptWhoseListingHasNoRoomIsRefused`, `anUpdateByQuerySendsWhatItsScriptHasMadeBeforeItMakesMore` and `UpdateScriptTest`.
