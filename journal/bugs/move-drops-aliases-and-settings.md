# The steps for moving from OpenSearch dropped aliases and settings

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** The counts were equal, but a write through an alias created an index of that name, and `query.default_field` was gone without an error.

**Cause.** The first step kept only mappings and analysis.

**Fix.** It keeps everything but what OpenSearch stamps on an index, so an unsupported setting is refused by name. The page also covers templates and pipelines.

**Test.** `RestoreIT.theStepsForMovingChangeNothingAndBringBackNothing`, which runs the page's commands.

**Cost.** None.
