# One bad byte cost all three copies of a new dictionary

Status: fixed
Kind: lost data

**Found by** asking where a dictionary is before its first flush. No release had it.

**How it showed.** Both servers of a pair were killed just after they had trained dictionaries, and each write-ahead log got one bad byte there. After the steps for damage to every copy, the 80 listings that had been acknowledged since the training were gone.

**Cause.** For about a second, a dictionary's three copies are one batch in the log. After a bad record, a rescue read on only from the batch's next listing, and this batch has none.

**Fix.** It also reads on from a piece of a dictionary. A bad record has at most 32 KiB, so the other copies supply its pieces.

**Test.** `CompressionTest.aBadByteInADictionaryThatOnlyTheLogHasCostsNoListing`.
