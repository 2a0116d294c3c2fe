# A job that alone needs a license was left out as a notice

Status: fixed
Kind: other promise

**Found by** a tester of [the rule for notices](notice-with-every-key-loads.md), before its release.

**How it showed.** A feed left out empty fields, and only its first job had `license`. That job was reported and not loaded. 0.3.0 loads it.

**Cause.** The names that mark a notice included ordinary fields of a job.

**Fix.** `license`, `licence`, `terms`, `notice` and `disclaimer` no longer mark one.

**Test.** `XmlMeaningTest.aJobMayHaveTermsOfItsOwn`.

**Cost.** A notice with all the listings' keys and one of those loads as a listing, as in 0.3.0.
