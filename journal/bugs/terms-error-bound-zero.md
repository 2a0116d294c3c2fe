# A terms facet gave low counts with an error bound of 0

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** In order of key with `min_doc_count: 5`, counts of 10 to 14 stood for 31, and 17 of 50 buckets were missing, under a bound of 0.

**Cause.** The bound assumed that the page lies within every server's first keys. A page that passes over rare keys does not. A facet within an inexact bucket ignored what that lacked.

**Fix.** The bound is 0 only if the page is full and ends within the servers' limit. An inner facet adds its bucket's bound, or gives -1 if it counts nested objects.

**Test.** `FacetsIT.aCountThatIsLowHasABoundThatAdmitsItInEveryOrder`.

**Cost.** An inner facet's bound can be higher than OpenSearch's, which leaves that part out.
