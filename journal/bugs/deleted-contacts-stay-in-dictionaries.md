# Private details of single listings stayed on disk after their index was deleted

Status: fixed
Kind: security

**Found by** a tester, who searched the servers' files.

**How it showed.** Each of 8,000 listings had an e-mail address of its own. After the index was deleted, about 400 could be read in the files, for good.

**Cause.** Dictionaries were trained on whole listings, served any index, and were never deleted.

**Fix.** A dictionary is [trained only on what many listings share, and goes with its index](../shedding-dictionaries.md). Those of 0.3.0 are shed. Sources take 13% to 16% more room.

The manual had advised `evenkeel.plainZstd` if nothing of a deleted listing may stay. That was wrong, since deleted rows wait for a compaction, and it now says so. The tester's second script shows that wait, and still does.

**Test.** `DictionarySheddingTest`. The tester's first script now finds no address.
