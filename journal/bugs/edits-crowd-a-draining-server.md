# Edits crowd a word onto a draining server

Status: open
Kind: balance

**Found by** a tester.

**How it shows.** Edits added a word to 3,000 listings of a server that was being drained. None waited, the word reached 6.0x, and it was above 1.3x on green for 53 s.

**Suspected cause.** [Nothing claims room on a draining server](draining-server-takes-the-crowded-word.md), and an edit stays where its listing is.

**To try.** Hold its edits to the others' cap, or move the listing first.

**Test.** `BalanceInOperationsTest.norOfAWordThatEditsBring` is expected to fail.
