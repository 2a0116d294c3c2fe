# Some searches failed above the peak, and not with a 429

Status: fixed
Kind: other

**How it showed.** In one step of a comparison, `bench` counted [26 searches as failed](../benchmark-method.md#twenty-six-failed-searches). No fault was injected, and no answer was wrong.

**Cause.** Very likely, [`bench` used connections as the router closed them](bench-meets-closed-connections.md). The timing fits, but the errors' text was not kept. If it comes again, keep the lines that `bench` prints with `FAILED:`.

**Test.** `SearchClientTest`.
