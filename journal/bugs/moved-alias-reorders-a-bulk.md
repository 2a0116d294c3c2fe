# An alias that moved during a bulk put one id's items out of order

Status: fixed
Kind: wrong answer

**Found by** a tester of the core.

**How it showed.** A bulk indexed X through an alias and then deleted X in the index that the alias was about to move to. X stayed.

**Cause.** Items went index by index. The delete went first, and the earlier item then followed the alias there.

**Fix.** An item waits for the next pass while an earlier one of its id is aimed at another index.

**Test.** `MovedAliasTest.aLaterWriteToTheNewIndexDoesNotPassOneWhoseAliasMovesThereMeanwhile`.

**Cost.** A bulk takes one more round trip for each time that one id changes its index.
