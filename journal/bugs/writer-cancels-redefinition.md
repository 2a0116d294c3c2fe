# The write role could cancel the admin's redefinition

Status: fixed
Kind: security

**Found by** a tester of crashes and credentials.

**How it showed.** `POST /_tasks/_cancel` with write credentials ended a `_redefine` as cancelled.

**Cause.** Only the route's role was checked, and not the task's.

**Fix.** Cancelling takes the role that starting does. By id, too weak a role is a 403. Without one, such tasks are left alone.

**Test.** `CredentialsIT.aWriterCannotCancelTheAdminsTask`.

**Cost.** None.
