# A restore put an alias on an index and its replacement

Status: fixed
Kind: wrong answer

**Found by** a tester of backups. A count through the restored alias gave 400 for 200 listings.

**Cause.** Each index took its definition from the round in which it reached the moment, and those could differ.

**Fix.** `Replays` takes all from one round, and works out `latest` once.

**Test.** `ShippedLogTest.anAliasThatIsSwitchedIsOnOneIndexAtEveryMoment`, which was written after the fix.

**Cost.** `latest` is refused if one index's log has stopped while the others went on.
