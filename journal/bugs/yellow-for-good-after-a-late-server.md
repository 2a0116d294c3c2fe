# Health stays yellow after a server was late, on a level cluster at rest

Status: open
Kind: balance

**Found by** a tester.

**How it shows.** After some deletes, one of five servers and the coordinators stood still for 5 s, so the server was late at the bank but not marked down. With no writes afterwards, health said "Word counts have been late" for all of 150 s, though the worst word was at 1.22x. Under a random load it showed in 2 of 15 pauses, for about 50 s.

**Suspected cause.** `Bank` ends a lapse only when every word's cap is covered by what has been paid in. A few words rest just short of that, such as 244 paid where 245 is needed. `Policy.setTerms` lowers no cap for that reason, and `Account.balance` pays in no amount so small. How the cap gets there was not traced. Such a word could reach 1.301x.

**To try.** While a word is unchecked, lower its cap to what the bank covers. Or open a new term when a lapse outlasts its late server.

**Test.** `LateServerTest.aLapseEndsOnALevelClusterAtRest` is expected to fail.
