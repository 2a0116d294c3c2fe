# Another user's finished scrolls ended a scroll within its five minutes

Status: fixed
Kind: other promise

**Found by** a tester of [scrolls' owners](scrolls-had-no-owners.md).

**How it showed.** One user ran 3,300 scrolls of one page. Another's scroll, which was past its `scroll` but within the five minutes more, got a 404.

**Cause.** A server keeps 3,000 views, and dropped those with the least time left, whoever owned them.

**Fix.** It drops the opening user's own first. A user who has none still ends another's, so the manual now gives the 3,000.

**Test.** `PinnedViewsTest.anotherUsersFinishedScrollsDoNotCutAScrollsGraceShort`.
