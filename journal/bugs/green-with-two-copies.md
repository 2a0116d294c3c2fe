# Health was green when every group had lost its third copy

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's procedures.

**How it showed.** After `declare-lost` of one machine of three, health was green with no problem. The next restart refused every write.

**Cause.** A group shrinks when there is no machine for a new member, and any group of two or more counted as whole.

**Fix.** Health is yellow, and says why, while a group has fewer members than the cluster's first machines allowed.

**Test.** `HealthTest.aGroupOfTwoIsYellowOnlyWhereThereWereMachinesForThree`.

**Cost.** A cluster that is drained from three machines to two stays yellow. One that began on two is green.
