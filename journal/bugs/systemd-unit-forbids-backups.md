# The systemd unit forbade folder repositories

Status: fixed
Kind: other

**Found by** a tester of assumptions, who imitated `ProtectSystem=strict` with read-only mounts. Registering got a 400.

**Cause.** The unit let a node write only in its own state folder.

**Fix.** `ReadWritePaths` covers the default folder and the manual's `/mnt/backups`. The unit and the manual say how to add another.

**Test.** `SystemdUnitTest` holds the unit to those two paths. Systemd itself was not run.

**Cost.** None.
