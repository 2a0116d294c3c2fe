# One `toLowerCase` in a script held servers, routers and leaders for minutes

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it showed.** A script changed the case of 40,000 capital sigmas. In a search it held the servers past every limit. As a constant it held the router that parsed it. In an update it held the leader's loop, and other users' writes got a 503.

**Cause.** The JDK's case conversions take quadratic time for a sigma, and for letters that grow. The script was charged afterwards, and for the result's length alone. A leader also allowed each rerun 128 Ki characters, and 1 Mi more for its constants, while it counted the run as 2 KiB.

**Fix.** `LetterCase` converts 64 characters at a time, and charges a word with a sigma the square of its length first. Every other built-in was read for the same mistake. `trim`, equality of strings, map keys, `remove` from a list, long decimals and stored numbers are now charged, and a concatenation is charged before it is made. A rerun may do four times the work that its write counts for, and an update folds only 2 Ki characters of constants.

**Test.** `UpdateScriptTest`, which also compares `LetterCase` with the JDK on random texts, and `RerunTest`.

**Cost.** A script that needs more than that on the leader goes back to its router after a conflict. A search's `toLowerCase` refuses a word of over 1,000 letters that has a sigma.
