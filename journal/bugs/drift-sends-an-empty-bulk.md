# `bench` failed once `drift` had emptied its server

Status: fixed
Kind: test

**Found by** a long run of `drift` at 600 writes a second.

**How it showed.** `bench` ended with a 400, "request body is required".

**Cause.** With no unedited listing left on its server, it sent a bulk with no lines.

**Fix.** An empty bulk is not sent.

**Test.** `BenchIT.driftGoesOnOnceItsServerHasNothingLeftToDelete`.
