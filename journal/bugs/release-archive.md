# The release archive had broken links, and unpacked where the systemd unit does not look

Status: fixed
Kind: other

**Found by** reading the manual.

**How it showed.** Its pages linked to `CHANGELOG.md` and `journal/`, which it lacked. It unpacked as `evenkeel-0.1.0`, the name of an earlier release, and the unit runs `/opt/evenkeel`.

**Cause.** Nothing checked the descriptor.

**Fix.** It has both, unpacks as `evenkeel`, and is version 0.2.0.

**Test.** `ReleaseArchiveTest`.

**Cost.** Unpacking replaces the earlier release's folder.
