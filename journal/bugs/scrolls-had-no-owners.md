# Any reader could end every user's scrolls, or take them all

Status: fixed
Kind: security

**Found by** a tester, on real processes.

**How it showed.** The `read` user's `_all` ended the admin's and every tenant's scrolls and points in time. One scoped reader opened 2,000 scrolls for a day, and everybody else got 429s, also after that user was removed.

**Cause.** A view had no owner, and servers had one count for all.

**Fix.** A view's id begins with a hash of its user's name (`ViewIds`), so every pin has its owner and no stored format changes. Only that user or an admin can end a view or change its time (`ViewUser`). A router ends a user's views when the user leaves its credentials.
A user may have two views for each that is free, of 3,000. So one alone still gets 2,000, the next 667, and the one after that 222.

**Not chosen.**

- The name in each pin. That changes a stored row and three messages.
- A fixed share for each user. It would be too small for a scroll's 1,024 slices, or two users could take everything.

**Test.** `PinnedViewsTest.onlyItsUserOrAnAdminEndsAScrollOrAPointInTime` and `onlySoManyScrollsAreOpenAndFinishedOnesMakeWay`, and `RotationIT`.

**Cost.** The hash has 27 bits, so one pair of users in 134 million shares its scrolls; 36 random bits are left for each user's views. A view that 0.3.0 opened is nobody's: for a user who is no admin it lasts for the time that it had, and 5 minutes after each page.
Closing by user is a new message at feature level 18. The room for old versions and for notes on matches is still shared by all users.
