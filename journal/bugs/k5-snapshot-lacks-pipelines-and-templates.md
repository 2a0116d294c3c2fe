# A snapshot lacked templates and search pipelines

Status: fixed
Kind: lost data

**Found by** a tester of known bugs, who restored into a new cluster with `include_global_state`. A `hybrid` search lacked its default pipeline, and the next index guessed its mapping.

**Cause.** A manifest held only indexes and pinned words.

**Fix.** They go in a file beside the manifest, whose own name says that there is one, so its loss is noticed. They are put back before the indexes open, with the checks of an ordinary `PUT`. The `restore` command always asks for the global state, so it says `overwrite: false`: getting one index back must not undo later templates.

**Test.** `GlobalStateTest`.

**Cost.** One new kind of file, which `2e4dda70` keeps and ignores. A program that sends `include_global_state` now replaces templates, as in OpenSearch.
