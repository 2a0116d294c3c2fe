# `certify` overwrote another authority's certificate and key

Status: fixed
Kind: lost data

**Found by** reading the code, and a tester of the operator's tools.

**How it showed.** The operator's `https.pem` and `https.key` were replaced without a word.

**Cause.** It never looked at them.

**Fix.** It refuses unless the cluster's own authority signed `https.pem`.

**Test.** `SettingsAdminTest.anotherAuthoritysCertificateIsNotReplaced`.

**Cost.** None.
