# Health was green while groups lacked a zone

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** A zone was stopped for over a minute, and its groups were copied within the other two. At its return, health was green while 9 to 15 of 48 groups had no copy there.
Losing the other two zones then lost listings.

**Cause.** A group counted as whole whatever its members' zones, and the swaps go a few at a time.

**Fix.** Health is yellow, and says why, while a group spans fewer zones than it could.

**Test.** `HealthTest.aGroupThatLacksAZoneWithARunningServerIsYellow`.

**Cost.** After a zone returns or is added, green comes only when its copies are made.
