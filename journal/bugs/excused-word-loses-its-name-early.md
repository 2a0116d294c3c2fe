# Health stopped naming a word while a server still had its higher cap

Status: fixed
Kind: balance

**Found by** reading the code, after [a word went above 1.3x](lopsided-word-above-limit.md).

**How it showed.** Only in a simulation. A server that was paused for 1.5 s had room to take a word to 1.33x, while it was not yet late and no word was named.

**Cause.** The steward withdrew a word's excuse and its name together, once the counts were level. The name went at once, but a server keeps the higher cap and its credit until it hears.

**Fix.** The bank keeps the name until all servers have acknowledged a cap that the word's bank covers.

**Test.** `LedgerTest.anExcusedWordKeepsItsNameUntilNoServerCanTakeItPastItsLimit`.
