# A task outlived its user's key

Status: fixed
Kind: lost data

**Found by** a tester who removed a user during its throttled delete by query.

**How it showed.** The task went on deleting. A write whose body came after the removal was applied too, and a read that had waited was answered. A user whose scope was narrowed still saw the results of its earlier tasks.

**Cause.** Credentials were checked once, at a request's headers.

**Fix.** A request carries its `Key`, which asks whether the same password still proves the same user, role and scope. It is asked when the body has come, before a read is answered, and before each batch of a task. A scoped user's tasks are marked with a hash of its scope.

Going by the user's name would let a task survive a routine `user retire`. But a password is also retired because it has leaked, and a stopped task says so and can be run again. A widened scope stops it too, since two filters cannot be compared.

Scrolls, points in time and exports hold no scope, so each page already had the newest. A redefinition, a snapshot and a restore are the cluster's own work once they are accepted, and go on.

**Tests.** `ScopedUsersIT.aTaskEndsWithItsPasswordOrItsScopeAndWithNoOthers`, `HttpsTest.aRequestEndsWithItsPassword` and `ScopedReadsTest.whatAUserBeganShowsNothingThatItsNewScopeHides` failed before.
