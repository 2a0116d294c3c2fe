# A moment at which the log was off got later definitions

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools. While `log_interval` was off, an alias was switched and a template deleted. A moment before that had the alias on the wrong index, and `latest` brought the template back.

**Cause.** A log that is turned on reaches back to the snapshots, but the servers kept their [timeline](../timeline.md) only while one ran.

**Fix.** They keep it for good once a repository has been registered. Refusing those moments was not chosen: it needs a stored mark, and would still miss the template's deletion.

**Test.** `PausedLogTest`.

**Cost.** In a cluster that has had a repository, every server syncs each changed definition to its record store, with or without a log. The timeline's bounds, which the manual gives, apply to the time without a log too.
