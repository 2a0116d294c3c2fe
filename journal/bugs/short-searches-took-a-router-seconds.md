# Short patterns and repeated lookups took a router many seconds

Status: partly fixed
Kind: crash or hang

**Found by** trying `regexp` and `terms` lookups at their limits.

**How it showed.** `(a*){900}` took 16 s, and `((a?){40}){40}` was refused after 26 s. One lookup of 65,536 values, used 900 times in a search, was refused after 16 s.

**Cause.** Lucene links each copy of a part that can be empty to all later ones, and the limit counted the copies only once. It counted an interval as one character. Looked-up values counted only once the whole plan was built.

**Fix.** Such repeats count squared, and an interval by its digits. Each use of a lookup counts as clauses.

**Open.** Parts that can be empty and are spelled out one after another still count once. On a busy machine, 41 copies of `~(.*a.{9})` took 4.6 s, and five of `([acegikmoqsuwy02468]?){20}` in either case took 3.3 s.

**Test.** `ForgivingSearchesTest.repeatsThatAreDearToBuildAreRefusedByTheirSize` and `eachUseOfALookupCountsAsClausesByItsValues`.
