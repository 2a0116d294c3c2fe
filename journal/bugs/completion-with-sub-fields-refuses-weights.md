# A completion with sub-fields refused weighted inputs

Status: fixed
Kind: other promise

**Found by** a tester of reports.

**How it showed.** A listing with `input` and `weight` got a 400 if the field had a keyword sub-field.

**Cause.** The sub-field was given the whole object.

**Fix.** It gets each input. A sub-field that is a completion still gets the weight.

**Test.** `JobBoardsIT`, with OpenSearch's answers to `boards/completions.txt`.

**Cost.** None.
