# Some searches failed above the peak, and not with a 429

Status: open
Kind: other

**How it showed.** In one step of a comparison, `bench` counted [26 searches as failed](../benchmark-method.md#twenty-six-failed-searches). No fault was injected, and no answer was wrong.

**Cause.** Not known, since the errors' text was not kept. It may be in the cluster or in `bench`. If it comes again, keep the lines that `bench` prints with `FAILED:`.

No test reproduces it.
