# A newly pinned word was above 1.3x on green

Status: fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** For under a second after a pin, the word was tracked and at 1.53x, and health named nothing.

**Cause.** An untracked word is held only to the rarest tracked word's cap, and routers did not take a pin for a cause to count.

**Fix.** A change of pins makes the words unchecked. A count includes the pinned words that the bank has yet to list.

**Test.** `UncheckedWordsTest.aPinnedWordIsCountedUntilItIsLevel`.

**Cost.** One count on all servers after each change of pins. The pin itself does not wait.
