# While a server is away, growth publishes term counts that lack its listings

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** One of three servers was killed, and an index grew from 900 listings to 1,500. Complete answers were scored 11 to 12% off, by counts that the index never had, and a commoner word ranked first. That lasts until the server returns or is replaced.

**Suspected cause.** `Census.AskCounts` asks each server only for the shares that it owns. `Publisher.recount` publishes a count with a hole once the index has grown by 5%, and `Statistics.fallShortOf` compares only the number of listings.

**To try.** Count by share, let a member count an absent owner's from its standby shelf as it does for a search, and publish only whole counts.

**Test.** `ScoresInAnOutageTest.growthWhileAServerIsAwayIsCountedWithItsListings` is expected to fail.
