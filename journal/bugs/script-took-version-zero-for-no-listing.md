# A script took a listing at version 0 for a new one

Status: fixed
Kind: wrong answer

**Found by** reading `ScriptedEdit`.

**How it showed.** After `version=0&version_type=external`, a script saw `ctx.op` as `create`, so one that starts a counter there reset it. Setting `ctx.op` to `delete` or `index` got a `noop`.

**Cause.** Version 0 stood for no listing, but is a valid external version.

**Fix.** A new listing has version -1.

**Test.** `ScriptedUpdatesTest.aListingAtTheExternalVersionZeroIsNoNewOne`.
