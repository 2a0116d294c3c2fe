# A fold met a null that the code cannot make

Status: fixed
Kind: crash or hang

**Found by** CI, once.

**How it showed.** `NestedLayoutsTest` failed with a `NullPointerException` in `BaseVocabulary.termAt`, on an argument that `TermsWriter.writeEntries` had just made with `new`. That code had not changed since d0e3946.

**Cause.** It is inferred, not shown. The language allows no null there, so the compiler of Temurin 25.0.3 is at fault. The next step chose between that object and another new one, which is what
`ReduceAllocationMerges` rewrites. OpenJDK has fixed a false null from it before (JDK-8347718).

**Fix.** That optimization is off in every node and in the tests, and the loop uses one object.

**Test.** None can force it, since it depends on when a method is compiled. It was not reproduced.

**Cost.** Some short-lived objects are allocated that were not before.
