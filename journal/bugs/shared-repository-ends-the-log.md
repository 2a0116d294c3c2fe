# Another cluster's rounds hid where a log stood

Status: fixed
Kind: lost data

**Found by** a tester of backups. A cluster deleted an index and had no router for two minutes. The last writes were never shipped.

**Cause.** The next router looked back only two minutes from any cluster's newest round.

**Fix.** It and `_log` look for the newest round with an index of this cluster.

**Test.** `ShippedLogTest.anotherClustersRoundsDoNotHideADeletedIndex`.

**Cost.** Both read the other clusters' rounds since then.
