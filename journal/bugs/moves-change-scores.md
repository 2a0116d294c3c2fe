# Scores changed with no write while listings moved

Status: fixed
Kind: wrong answer

**Found by** a tester of growth.

**How it showed.** While two servers were added and one was drained, 59 of 723 searches had another best score.

**Cause.** Each server counted the terms on its own shelf at its own moment, so a listing that moved was counted twice or not at all.

**Fix.** The root names a version of the map, and each server counts its shares as a search of that version would see them. One that cannot gives no answer, and the count is made again.

**Test.** `MoveVisibilityTest.statisticsCountAMovedListingWhereTheMapHasIt` and `PublisherTest.allServersCountAsOfOneMapWhileListingsMove`.

**Cost.** `AskCounts` has the version from feature level 16. Until then each server goes by its own newest map.
