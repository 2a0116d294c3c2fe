# One full disk among four servers keeps the other three moving listings

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** The full server hands all its groups over, and stays up with no listing. With no writes, the others then made 600 to 1,200 moves a second among 8,000 listings, for as long as they were watched. Health named every tracked word, and 2,000 new listings took 6 to 22 s against 1 s. With that server declared lost, nothing moved.

**Cause.** Two faults met.

1. Every server that was `UP` counted in the means, even one that could be given no group. Every word was then at 1.33x or more.
2. Moves were forced off any server above an excused word's best spread. Hundreds of words cannot all be at their best, so each move undid another.

**Fix.** [A server with no seat is in no mean](../who-counts.md), and fills again from its next. An excused word rests anywhere within its cap, unless writes wait for it.
The handover now takes 27 s where it took 69 to 94. Nothing moves afterwards, no word is named, and 2,000 new listings take 1.8 s.

**Tests.** `BalanceInOperationsTest.listingsComeToRestOnceAFullServerHasHandedItsGroupsOver`, `StuckWordTest`, and `BalanceAtRestTest`, which mixes drains, full disks, new, late, absent and returning servers by seed.

**Cost.** An excused word can rest 2 listings and a twentieth above its best spread.
