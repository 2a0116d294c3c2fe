# Edits crowd a word onto a draining server

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** Edits added a word to 3,000 listings of a server that was being drained. None waited, the word reached 6.0x, and it was above 1.3x on green for 53 s.

**Cause.** [Nothing claimed room on a draining server](draining-server-takes-the-crowded-word.md), and an edit stays where its listing is.

**Fix.** Its edits claim room under the others' caps. One that finds none has its listing moved first, also from a group that the server is already leaving. The same edits now leave the word at 1.08x.

**Test.** `BalanceInOperationsTest.norOfAWordThatEditsBring`.

**Cost.** Such edits wait for moves, as they do on any other server.
