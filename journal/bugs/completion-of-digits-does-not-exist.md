# `exists` missed a completion without letters

Status: fixed
Kind: lost data

**Found by** a tester of ranking.

**How it showed.** A delete of the listings that lack the field took those whose completion was `78701` or `24/7`.

**Cause.** `exists` looks for an input's hidden object, and an input without terms had none.

**Fix.** Every input has one. A server analyses the listings of an index with completions itself, since an old router's analysis would lack the object. In a mixed cluster, a new router's check of the stored source spares what an old server misjudges.

**Test.** `ExactWritesByQueryIT.aCompletionWithoutLettersExists`.

**Cost.** The search index is format 11, and is rebuilt. Writes to an index with completions are analysed on each member, until level 15 is no longer spoken.
