# One listing, definition or query could end a process through analysis

Status: fixed
Kind: crash or hang

Found by testers of crashes and of clients, in five cases: regex-listing-kills-servers, long-listing-kills-servers, regex-redefine-kills-servers,
ngram-listing-kills-servers and analyze-kills-router. Two leads had the same cause: `copy_to`, and a facet's `include` with 900 brackets.

## How it showed

The tag stripper `<(.|\n)*?>` overflowed the stack. A warm router took a listing that a cold server could not, so every server died at every start.
N-grams of an inline picture filled the servers' heaps. One small `_analyze` filled a router's, and another took a core for good.

## Cause

Nothing bounded the work, the stack or the output of analysis, and servers analyse a stored listing again for moves, edits, deletes and rebuilds.

## Fix

`schema.analysis.Budget` counts steps and bytes for one listing, query or definition. Meters stand round every part that can be slow or multiply its input.
Counts are the same on every node, which a deadline would not be: a delete must subtract the very words that the write added.

- A user's pattern is first run on a text that counts each read. Lucene's own filter then runs the pattern, so no term changes.
- Counting reads is not enough: `(|)(|)(|)(?!)` doubles its time with each group and reads nothing. `Ticks` puts an empty look-ahead at each choice, which
  asks the text for its length. `\b{g}` is refused in new patterns, because in Java a look-ahead changes what it matches.
- Work that overflows its stack is done again on a thread with 16 MiB, or 512 MiB for what is already stored. So the longest tag that is accepted still depends
  on the compiler, above the stated 10,000 repeats, but every node reads an accepted one alike.
- A stored listing past a limit loses the rest of that field, and gets a little more budget for its other fields. Stored definitions are built with no limit.
- A keyword's `null_value` went through its normalizer whenever any node parsed the mappings. It does so only when a listing uses it.
- A bulk of 60 n-gram listings within the limits still ended every server, since each had 140 times its size in word hashes. `Writer` checks and sends such listings a few at a
  time, and charges the request for them (`BulkCostsTest`). Only a few threads analyse something large at once.

The first limits were too tight, as a tester of the fixes found. `(.*)\bEOE\b.*` is quadratic, so descriptions of 7,000 characters lost their words in the upgrade. Such a pattern
is tried only at the start of a line, which changes no match. Stored listings get ten times the steps, and one that is indexed in part is logged. And 1,200 long synonym rules
did not restore: pairs were charged too much.

A stored definition that was past the limits could not be created again, so its export did not restore. `load` creates such an index with `restored=true`, which refuses only what would
fill a quarter of the router's heap or run for minutes. A restored listing also had a tenth of the steps that servers give it, so the router counted other words than they indexed.

RE2/J was ruled out, since stored patterns may have look-arounds.

## Tests

`EarlierReleasesIT.aFolderThatIsPastTheLimitsOfAnalysisStartsAndItsExportRestores`, on a folder whose servers d0e3946 ends at every start.
`AnalysisLimitsTest`, `TicksTest`, and `UnusualTextIT.analyzeRefusesWhatWouldNeverEndOrFillTheHeap`.

## Cost

A field with a pattern is matched twice, the first time more slowly. Other chains pay a call for each token. The search index has a new format, so it is rebuilt once:
an earlier one may hold terms that analysis would not give again. A router runs two `_analyze` requests at a time.
