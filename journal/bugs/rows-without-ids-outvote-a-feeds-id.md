# A row without an id made a feed take ids from content

Status: fixed
Kind: wrong answer

**Found by** an existing test, before any release had it.

**How it showed.** A feed had ids from `job_id`, and one row without any. In its next file no row under a `job_id` was unchanged. `--same-feed` took ids from content, and doubled two listings.

**Cause.** Such a row is stored under its content, though the others have guessed ids. `IdChoice` found it there unchanged, and took that for proof.

**Fix.** A row that lacks the likeliest id is no proof of ids from content.

**Test.** `LoadAndExportIT.tomorrowsCopyOfAFeedReplacesTodaysAndAnotherFeedDoesNot`.
