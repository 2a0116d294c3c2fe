# Drains and redefinitions gave up levelling, and went ahead above 1.3x

Status: fixed
Kind: balance

**Found by** a review of the promises.

**How it showed.** On a healthy cluster, a drain started after 20 s without progress, or if the root did not answer. A redefinition switched after 2 minutes.
A drain also started once a word was named, though other members would have levelled it.

**Cause.** Both treated levelling as a courtesy. The root also judged a word with the leaving server's listings, but checked it without them, so the wait could be one that nothing would end.

**Fix.** Neither has any patience now. A drain's words are judged without its server, and their groups change members first. After 10 minutes the request gets a 429, and nothing is drained.
A redefinition waits until it is cancelled, and looks at the words once more just before its switch.

**Test.** `RedefinerTest`, `StuckWordsTest.aDrainDoesNotGoAheadForLackOfProgress` and `LeavingServersIT.aWordWhoseGroupsADrainLeavesTooFewServersIsLevelFromItsStart`.

**Cost.** A drain can wait for groups to be copied. Words that each fit but cannot fit together would hold up either change for good. Stopping the server still gets it replaced.
`CountGroups.without` is new at feature level 16.
