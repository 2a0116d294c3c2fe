# An old map denies an index, and acknowledges a deletion that does not hold

Status: fixed
Kind: wrong answer

**Found by** a tester of power cuts.

**How it showed.** Coordinators from a backup started before the servers. A get was a 404, and a deleted index came back.

**Cause.** The leader held back only the commands that could fork the map.

**Fix.** It also confirms no map, deletes no index and sets no registry entry while two holders of a group are unheard. Waiting for every server would let one dead machine stop those. Not covered: a router can still confirm its map with servers, if only ones that missed the change are up.

**Test.** `LostMapTest.anOlderMapIsNotConfirmedAndDeletesNothingUntilMostOfEachGroupIsHeard`.
