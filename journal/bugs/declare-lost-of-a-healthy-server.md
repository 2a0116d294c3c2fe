# `declare-lost` takes a healthy server without a word

Status: fixed
Kind: lost data

**Found by** a tester, who read it in the code.

**What came of it.** No loss followed from the code, since the map refuses to give up a running server that has a group's only current copy. The cost of the slip was a rebuild, and refused writes if a group was left with one member.

**Fix.** `LossCheck` probes the server, directly and through other nodes, and the command refuses one that answers. That was in 0.3.0 already, though this page said otherwise.

**Test.** `DeclaredLostTest.aServerIsFoundThroughAnotherUntilItStops`, and the first step of `OperatorSignalsIT.aFrozenServerIsReplacedAndRetiredAndDeclaredLostAndThenJoinsAgainByItself`.
