# One full disk among four servers keeps the other three moving listings

Status: open
Kind: balance

**Found by** a tester.

**How it shows.** The full server hands all its groups over, and stays up with no listing. With no writes, the others then made 600 to 1,200 moves a second among 8,000 listings, for as long as they were watched. Health named every tracked word, and 2,000 new listings took 6 to 22 s against 1 s. With that server declared lost, nothing moved.

**Suspected cause.** Two faults meet.

1. `TellersHost.isInMeans`, `Answers.count` and `Watch.of` count every server that is `UP` in the means, even one that can be given no group. Every word is then at 1.33x or more.
2. `StuckWord.full` forces moves off any server above an excused word's best spread. Hundreds of words cannot all be at their best, so each move undoes another.

**To try.** Leave a server that serves no group out of the means. Stop forced moves when a round of them has gained nothing.

**Test.** `BalanceInOperationsTest.listingsComeToRestOnceAFullServerHasHandedItsGroupsOver` is expected to fail.
