# A node went on trusting a dropped authority

Status: fixed
Kind: security

**Found by** a tester of upgrades and keys.

**How it showed.** After `certify --authority drop`, the files were copied by emptying and rewriting each. Up to 3 of 12 nodes accepted the old key until they restarted.

**Cause.** `Reloaded` noted the files' contents, and then had them opened again to be parsed. If one was empty just then, the parsing failed, and no later look saw a change.

**Fix.** The bytes that are compared are the ones that are parsed. They are noted only once they are in use, so a failure is tried again each second, and logged once. The HTTPS certificate and the file of users had the same fault, and share the fix.

**Test.** `ReloadedTest`. Both its tests fail with the fix taken out.

**Cost.** Unusable files are parsed every second until they are mended.
