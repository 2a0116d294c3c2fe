# Listings of one group that share many rare words are refused on green

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** On six healthy servers, 400 new listings had ids in one group, and each had 20 of 40 new words. After three tries and 43 s, 172 still got a 429. No word was common enough for the promise.

**Cause.** A word was excused only if no spread had room for one more listing with it. These had a few places left, but on different servers, and a listing needs a place in all its words on one. So the writes stopped just short of the proof that would have let them go on.

**Fix.** Once writes have stopped for a word that is not tracked, it is excused unless some spread leaves it the room of an excused word: 2 listings and a twentieth. A tracked word still needs the full proof. In the simulator all 400 now pass in one bulk of 13 s.

**Test.** `BalanceInOperationsTest.listingsOfOneGroupThatShareManyRareWordsAreAllTaken`.

**Cost.** Health names such words a little sooner.
