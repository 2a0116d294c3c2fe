# Short patterns and repeated lookups took a router many seconds

Status: fixed
Kind: crash or hang

**Found by** trying `regexp` and `terms` lookups at their limits.

**How it showed.** `(a*){900}` took 16 s, and `((a?){40}){40}` was refused after 26 s. One lookup of 65,536 values, used 900 times in a search, was refused after 16 s.

**Cause.** Lucene links each copy of a part that can be empty to all later ones, and the limit counted the copies only once. It counted an interval as one character. Looked-up values counted only once the whole plan was built.

**Fix.** An interval counts by its digits. Each use of a lookup counts as clauses.

`RegexpBuilder` counts the transitions that Lucene's operations read, and stops at 400,000 for a search. 41 copies of `~(.*a.{9})` took 3.7 s of CPU, and are now refused in 0.4 s in a cold JVM. Of 1,563 random patterns, the dearest took 0.33 s.

**What failed.** Counting such repeats squared missed parts that were spelled out, and complements. Charging each step beforehand by its widest state refused a plain list of 200 words, and still let one pattern take 2.5 s.

**Test.** `ForgivingSearchesTest.patternsThatAreDearToBuildAreRefused` and `eachUseOfALookupCountsAsClausesByItsValues`. `RegexpBuilderTest` compares the automata with Lucene's own.
