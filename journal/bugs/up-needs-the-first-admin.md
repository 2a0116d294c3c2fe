# `up --secure` failed once the user `admin` was removed

Status: fixed
Kind: other promise

**Found by** a tester of clients.

**How it showed.** After `user add ann --role admin` and `user remove admin`, `up` could not read `private/admin.credentials`.

**Cause.** It chose its user by name.

**Fix.** It takes a user with that role whose credentials are in the folder, and `admin` if that is one.

**Test.** `LocalClusterTest.anyAdminWillDoOnceTheFirstIsRemoved` failed without it.

**Cost.** None.
