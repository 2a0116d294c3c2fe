# A radius that just missed the other pole matched it

Status: fixed
Kind: wrong answer

**Found by** the test against Lucene, in CI.

**How it showed.** From the south pole, a radius 8 cm short of half the Earth's circumference matched points on the north pole.

**Cause.** The haversine is flat there, so it cannot tell those distances apart. Lucene first tests a bounding box, and the kernel did not.

**Fix.** A point that is too close to call is tested against that box's latitudes too.

**Test.** `KernelAgreementTest.agreesOnPointsAtTheEdgeOfACircleOrBox`. Lucene itself matched 203 of the 445 points there, since it skips the box for whole cells of its tree. So the test's reference now always applies that box.
