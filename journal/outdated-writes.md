# The leader alone decides whether a write is outdated

**The rule.** A leader refuses a write whose mapping version is older than its index's last change that can matter to a write. It checks this at every try to log the write,
so also after a wait for balance. The router then resolves the name and checks the listing again. This replaces the exemption of second attempts in
[trailing routers](trailing-routers.md), and the separate rule for redefinitions.

**Dynamic fields** cannot matter to a write that was checked without them: had it such a field, it would have added it. So a load that adds them starves nobody.

**Where it is recorded.** A change that cannot matter notes in the definition the run of versions that differ only by such changes: `"writable_versions": {"from": 3, "to": 9}`.
The note counts only while `to` is the index's version. Every other change raises the version and so ends the run, without knowing of the note. Noting the last stated change
would have needed every kind of change to remember it, and the routers of `2e4dda70` too. A field in the map would have changed the coordinators' log.

**Nor can** `_meta`, settings that no write reads, or a change of aliases after which every name that wrote to the index still does. At first only dynamic fields were excused, and
[a stream of other changes starved bulks](bugs/definition-changes-starve-a-bulk.md).

**What stays in the router.** A listing that the mapping refuses, and an update that ends without a write, reach no leader. For those the router still confirms its map.

**Mixed clusters.** A leader of `2e4dda70` checks only a write that has `needsNewestMapping`, so routers always set it, and new leaders ignore it. Such a leader also refuses for dynamic fields,
which costs tries. Only an old router with an old leader still has the bug.
