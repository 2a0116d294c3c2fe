# Other searches pushed out the note of a filled first page

Status: fixed
Kind: wrong answer

**Found by** a tester of answers.

**How it showed.** A point in time's first page was filled up. After 10,200 other searches had read a second page, its own second page repeated three listings. No fault was needed.

**Cause.** A keeper has room for 10,000 [notes](filled-first-page-repeats-after-restarts.md), and a note that it had dropped looked like one that was never made.

**Fix.** The commoner kind of note makes room, so later pages push out no filled one. For each kind, a keeper also remembers the newest point in time that has lost a note. A page of one that is no newer is refused if such a note could have stood against it.

**Test.** `NoteFileTest`.

**Cost.** On a site with over 10,000 such searches in the life of a point in time, its first page gets a 409 where it would be filled. Later pages get one needlessly only after 5,000 other first pages have been filled.
