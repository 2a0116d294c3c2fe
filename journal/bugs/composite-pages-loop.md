# The pages of a `composite` facet looped, or skipped buckets

Status: fixed
Kind: wrong answer

**Found by** a tester who followed users' reports, as a lead.

**How it showed.** With the format `yyyy-MM-dd`, days at an offset gave one bucket for ever, and descending hours lost buckets. OpenSearch loops too. A descending histogram also skipped the bucket 10 after an `after` of 12.

**Cause.** `after_key` was in the format, which dropped the hours. And `after` was rounded down in either order.

**Fix.** A date that would not read back the same is `@` and its milliseconds in `after_key`. A descending `after` is rounded up.

**Test.** `CompositePagesTest`.

**Cost.** None.
