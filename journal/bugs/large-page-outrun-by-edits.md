# A large page with facets names a healthy server under steady edits

Status: open
Kind: wrong answer

**Found by** a tester who checked a record of clients against the promises.

**How it shows.** With 5,000 hits, a sum and 90 edits a second, 2 of 4 searches took 5 s, named a server, and had a sum that differed from their hits'. With 1,000 hits none did. Under faults, 3 of 16,000 pages of about 160 did.

**Cause.** A search is repeated without the hits that were edited meanwhile, for up to 5 s. A large page meets new edits in every round. The answer then has the corrected hits and the uncorrected facets.

**Fixes left to try.** Keep the versions that were read in earlier rounds, and read only the new hits. Or refuse the search. Neither was tried.

**Test.** `FacetsIT.aPageOfThousandsAgreesWithItsFacetThoughItsListingsAreEdited`, marked as a known bug.
