# Health stays yellow after a server was late, on a level cluster at rest

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** After some deletes, one of five servers and the coordinators stood still for 5 s, so the server was late at the bank but not marked down. With no writes afterwards, health said "Word counts have been late" for all of 150 s, though the worst word was at 1.22x. Under a random load it showed in 2 of 15 pauses, for about 50 s.

**Cause.** A lapse ends when every word's cap is covered by what has been paid in. To save messages, the root tells no small change of a cap or of the credit to keep, and a server pays in nothing until it has a third too much.
Moves and deletes leave figures anywhere within those margins, which can be just short of a proof: 244 paid where 245 is needed. The cap had been covered when it was raised, so that is harmless until a late server makes the root ask for a new proof. At rest nothing then closed the gap. A start in which some server is late goes the same way.

**Fix.** A word that fails its proof is marked exact until it passes. It then has no margins: its cap and its credit follow its sum, and every server pays in what is over.

**Test.** `LateServerTest.aLapseEndsOnALevelClusterAtRest`.

**Cost.** No room is lent for such a word during that round trip.
