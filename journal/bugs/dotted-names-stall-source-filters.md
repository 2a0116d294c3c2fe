# A name with many dots stalled a filter on `_source`

Status: fixed
Kind: crash or hang

**Found by** a tester, as a lead.

**How it showed.** A cluster once stalled on a listing with such a name.

**Cause.** `Glob.covers` copied and matched the name again for each of its dots.

**Fix.** It reads the name once.

**Test.** `GlobTest`.

**Cost.** None.
