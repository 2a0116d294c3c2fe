# A user with two passwords could have two scopes

Status: fixed
Kind: security

**Found by** a tester who narrowed a scope by hand after `user rotate`.

**How it showed.** `user list` showed the narrow scope, and the newest password still read the hidden field.

**Cause.** The file has a scope with each password, and nothing compared them.

**Fix.** A name with two roles or scopes is shut out, and health and `user list` say why. `rotate` and `retire` refuse it, since each would pick one.
Refusing the whole file was rejected: a running router would keep the wider scope, and a stopped one would not start. Writing the scope only once was too, since 0.3.0 could not read that.

**Tests.** `CredentialsTest.aUserWithTwoScopesIsShutOutAndNoOtherIs` and `ScopedUsersIT`.

**Cost.** None.
