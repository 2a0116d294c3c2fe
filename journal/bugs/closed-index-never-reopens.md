# A closed index stayed closed after nearly all its listings were deleted

Status: fixed
Kind: other promise

**Found by** a tester of storage.

**How it showed.** Servers started with too little memory for 14,000 listings. All but 200 were deleted, and every search still got a 503, also after another restart.

**Cause.** The index was judged by its files, which follow deletes only while it is open.

**Fix.** `Reopening` counts the listings in the record store, and again after deletes or a change of groups. Each is taken to need what a slot in the files does. If they fit and the files do not, the files are deleted and the listings indexed again.
An index that closed because it grew is also judged by that count, since its files alone would fit and it would close again.

**Test.** `ScarceMemoryTest.aClosedIndexOpensOnceEnoughOfItsListingsHaveBeenDeleted`.

**Cost.** A count reads the index's listings, and is repeated for at most a fifth of the time. It goes by the mean size, so deleting only the longest listings frees more than it sees.
