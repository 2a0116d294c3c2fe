# A recorded dialect garbled a later table

Status: fixed
Kind: wrong answer

**Found by** a tester, before any release had it.

**How it showed.** A dump showed that its quotes were text. The same table then came from a spreadsheet, and its cells kept their quotes, with no note.

**Cause.** What a file proved was obeyed like the user's own answer.

**Fix.** The record says only that the feed was a dump, which stands in for a missing `\N`. Each file's quotes are still tried both ways, and a note says when they are kept as text.

**Test.** `LoadUnderRulesIT.aFeedKeepsTheDialectThatItsFirstFileShowed`.

**Cost.** A dump feed is asked about its quotes once, when a file first reads both ways.
