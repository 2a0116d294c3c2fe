# A snapshot lacks templates and search pipelines

Status: open
Kind: lost data

**Found by** a tester of known bugs, who restored into a new cluster with `include_global_state`. A `hybrid` search lacked its default pipeline, and the next index guessed its mapping.

**Cause.** A manifest holds only indexes and pinned words.

**Proposed fix, not tried.** Store them in a file whose name begins with the manifest's, which earlier releases' sweeps keep, and add that name to `Sweep`. Put them back before the indexes open. The `restore` command always asks for the global state, so it needs a way to leave live templates alone.

**Test.** `BackupGapsTest`, marked as a known bug.
