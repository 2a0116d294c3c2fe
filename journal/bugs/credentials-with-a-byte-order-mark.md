# A credentials file with a byte order mark named another user

Status: fixed
Kind: other

**Found by** a review of the code that reads text files.

**How it showed.** `--credentials` took the mark for the first letter of the user's name, so a right password was refused.

**Cause.** Two other readers each stripped the mark for themselves, and this one did not.

**Fix.** All three read through `TextFiles`.

**Test.** `EndpointTest.credentialsMayBeSavedByAWindowsEditor` failed without it.

**Cost.** None.
