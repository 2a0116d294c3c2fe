# `load` refused the definition that it had created the index from

Status: fixed
Kind: other

**Found by** a tester of clients.

**How it showed.** A second load with the same `--definition` said that the analysis settings differ.

**Cause.** The file names a word list, and the index has its words. A template's analyzers differed likewise.

**Fix.** If they differ as written, `load` has a router resolve the file with `dry_run=true`, and compares that. A list whose words have changed is still refused.

**Test.** `FaultsTest.aWordListIsComparedByItsWords` and `FeedsIT.aNewIndexTakesItsTemplatesFields`.

**Cost.** That check needs the admin's credentials, since it reads the router's files. Others pass `--keep-definition`.
