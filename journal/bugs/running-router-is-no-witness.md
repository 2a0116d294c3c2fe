# A running router could fail to notice a rollback

Status: fixed
Kind: lost data

**Found by** a tester of the fix to rollbacks.

**How it showed.** An id was deleted, the servers restarted once, and then they and the coordinators were put back from a backup. Health was green and the listing was back. The same happened when the router was cut off from the coordinators, and only the servers were put back.

**Cause.** `SeenCommits` forgot a group's commit at any restart, lest one that was given up outrank those of a reused epoch. The coordinators asked only routers that they had heard in the last 2 s.

**Fix.** Routers forget nothing, and keep commits by range, whatever their map says. A restart skips the epochs that were given up. Routers announce themselves through a server if they must, coordinators keep silent ones for a day, and the question also goes through the restarting servers.

**Test.** `RollbackTest.writesThatOnlyRoutersKnowOfAreMissedAloudAndOnce` and `routersThatAreCutOffFromTheCoordinatorsAreAskedToo`.

**Cost.** One message a second from each router to each coordinator, at level 16. A whole group's restart takes up to 1 s more after the coordinators start, and for a day after a router's address has fallen silent.
