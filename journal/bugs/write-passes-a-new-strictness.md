# A write passed the `dynamic: strict` that its index was changing to

Status: fixed
Kind: other promise

**Found by** a tester of the search index, as a lead.

**How it showed.** During the build, a listing with an unknown field was accepted. After the switch no search found that field.

**Cause.** Writes were read by the next edition as stored listings are, which need not obey `strict`.

**Fix.** A write must obey it.

**Test.** `EditionsTest.aWriteDuringTheBuildMustFitTheNextEditionsStrictness`.

**Cost.** None.
