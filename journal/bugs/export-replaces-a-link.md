# `export --overwrite` replaced a link, and opened a private backup to all

Status: fixed
Kind: security

**Found by** a tester of the operator's tools, who read it in the code. The test then showed it.

**How it showed.** A link became a plain file and its target stayed old. A file of mode 600 came back with the default mode.

**Cause.** A new draft was renamed over the given path.

**Fix.** The draft is made beside the link's target, with that file's mode.

**Test.** `FaultsTest.anExportReplacesWhatALinkLeadsToAndKeepsItsMode`.
