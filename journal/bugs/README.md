# Bugs

One page for each bug: who found it, how it showed, its cause, its fix and the test that shows it. Those that users can still meet are also among the
[known issues](../../README.md#known-issues). In each table, the fixed ones come last.

## Lost data

| Bug | Status |
|---|---|
| [Later writes are lost when every copy comes back from an older disk](all-copies-from-old-disks.md) | Fixed, but for an assumption |
| [A deletion erased the write of a client that had just given it up](deletion-takes-a-simultaneous-write.md) | Partly fixed |
| [A write that was given up undoes its client's next one inside the window](given-up-write-within-the-window.md) | Open |
| [A write that a proxy holds back undoes a later one](k4-write-delayed-before-its-router.md) | No fix is possible |
| [Rare losses on damaged disks and old maps](k8-rare-losses.md) | Fixed, but for an assumption |
| [The last seconds' writes are lost unnoticed if all their disks are put back and their routers restart](old-disks-before-the-coordinators-hear.md) | Open |
| [The advice for a table with two columns of ids overwrote rows](advised-id-field-overwrites-namesakes.md) | Fixed |
| [A delete by query widened when an alias in its query moved](alias-in-a-query-changes-meaning.md) | Fixed |
| [A held-up write undoes later ones if its alias moves twice](alias-moved-twice-undoes-later-writes.md) | Fixed |
| [A cluster could not be recovered after every coordinator's disk was lost](all-coordinators-disks-lost.md) | Fixed |
| [One feed's `--id-field` made another lose a listing](another-feeds-id-field-drops-listings.md) | Fixed |
| [An export could not be restored once its mapping had been tightened](backup-drops-listings.md) | Fixed |
| [One bad bit hid most of a returning server's writes](bad-bit-hides-a-returning-servers-writes.md) | Fixed |
| [One bad byte cost all three copies of a new dictionary](bad-byte-in-a-new-dictionary.md) | Fixed |
| [A member that was far behind became the group's copy, though a damaged holder could read the later writes](behind-member-wins.md) | Fixed |
| [A blank name deleted an index, and a null query every listing](blank-name-deletes-indexes.md) | Fixed |
| [A bulk went on with an id whose write was refused as held up](bulk-goes-on-after-held-up-429.md) | Fixed |
| [A bulk with one bad listing went on writing to the index that its alias had left](bulk-stays-on-the-old-index.md) | Fixed |
| [A delete by query widened half-way when its index was redefined](by-query-changes-meaning.md) | Fixed |
| [A delete by query can delete a listing that a later update found unchanged](by-query-forgets-later-noops.md) | Fixed |
| [A write by query took more listings once a new field was mapped](by-query-widens-at-a-new-field.md) | Fixed |
| [`certify` overwrote another authority's certificate and key](certify-replaces-bought-certificate.md) | Fixed |
| [A clone turned a successful snapshot into a failed one](clone-fails-a-finished-snapshot.md) | Fixed |
| [One round from a clone hid all the original's later writes](clone-hides-the-originals-writes.md) | Fixed |
| [`exists` missed a completion without letters](completion-of-digits-does-not-exist.md) | Fixed |
| [`--content-ids` was ignored for rows with an `_id`](content-ids-are-ignored.md) | Fixed |
| [A server deleted its copy of a group before the new one was whole](copy-wipes-last-disk.md) | Fixed |
| [A router that dropped off the network brought deleted listings back](cut-off-router-revives-deleted.md) | Fixed |
| [A snapshot that began during a long round had no moments](cut-round-leaves-a-gap.md) | Fixed |
| [After `declare-lost`, `latest` lacked the lost groups' listings](declare-lost-drops-shipped-writes.md) | Fixed |
| [`declare-lost` takes a healthy server without a word](declare-lost-of-a-healthy-server.md) | Fixed |
| [Nodes that are declared lost behind a complete partition lose changes](declared-lost-behind-a-complete-partition.md) | Fixed |
| [A delete by query with `min_score` deleted listings that had not matched](delete-by-query-widens-as-it-goes.md) | Fixed |
| [A delete through an alias went to the index that the alias had left](delete-through-switched-alias.md) | Fixed |
| [Deleting another index let an earlier release's deleted listings return from a stale disk](deleted-index-voids-the-proof.md) | Fixed |
| [A deletion went on without a group that was still taking writes](deletion-passes-a-cut-off-group.md) | Fixed |
| [With `evenkeel.deleteUnderFeeds`, a given-up deletion erased its client's next write](deletion-under-feeds-erases-later-writes.md) | Fixed |
| [A repository that was registered early got no log](early-repository-never-logs.md) | Fixed |
| [elasticdump's backup of a live index lacked untouched listings](elasticdump-stops-early.md) | Fixed |
| [A returning server dropped changes at an equal version](equal-versions-hide-returning-edits.md) | Fixed |
| [After `groups` was edited in `cluster.json`, exports lacked listings](export-trusts-settings-file.md) | Fixed |
| [load took company:id for a listing's id before its guid](extension-id-beats-the-guid.md) | Fixed |
| [A damaged copy that could not be read counted as pooled](failed-pooling-counts-as-done.md) | Fixed |
| [A router's fast clock made `latest` skip the log](fast-clock-makes-latest-skip-the-log.md) | Fixed |
| [One bad bit in an index file made a delete by query remove a good listing](flipped-index-bit-deletes-listing.md) | Fixed |
| [An old external version brought back a deleted listing, late or after a restore](forgotten-tombstones.md) | Fixed |
| [A bulk in a frozen router's socket followed its alias, and revived deleted listings](frozen-router-follows-the-alias.md) | Fixed |
| [A frozen router applied a pipelined write after its client had closed](frozen-router-pipeline-revives-deleted.md) | Fixed |
| [With a full registry, a cluster on old disks stayed green](full-registry-hides-old-disks.md) | Fixed |
| [A restore in place on a full repository ended the index's log](full-repository-ends-a-restored-log.md) | Fixed |
| [A box with geohash corners missed listings inside it](geohash-box-corners.md) | Fixed |
| [A deletion that was given up at a frozen router erased a later index](given-up-deletion-erases-the-new-index.md) | Fixed |
| [An index's deletion was carried out after its client had hung up](given-up-index-change-lands-late.md) | Fixed |
| [A reindex that was given up overwrote later writes](given-up-reindex-overwrites-later-writes.md) | Fixed |
| [A task started after its client had hung up](given-up-task-deletes-later-write.md) | Fixed |
| [A given-up write of a new id outlived a later delete by query](given-up-write-follows-delete-by-query.md) | Fixed |
| [A held-up write outlives the deletion of its index, if its alias is then put on another](given-up-write-follows-its-alias-past-a-wipe.md) | Fixed |
| [Health was green while groups lacked a zone](green-before-zones-are-whole.md) | Fixed |
| [Health was green without asking the servers](green-without-asking-servers.md) | Fixed |
| [A delete by query that was given up deleted later writes](held-by-query-deletes-later-write.md) | Fixed |
| [Behind a proxy, a write that was given up still undid a later one](held-write-slips-past.md) | Fixed |
| [An index that old disks never had has no log once it is restored](index-younger-than-the-disks-loses-its-log.md) | Fixed |
| [One flipped bit spoiled every later snapshot](k3-snapshot-shares-a-damaged-file.md) | Fixed |
| [Behind a proxy, a quickly given-up write or an update undid a later write](k4-given-up-write-undoes-a-later-one.md) | Fixed |
| [A snapshot lacked templates and search pipelines](k5-snapshot-lacks-pipelines-and-templates.md) | Fixed |
| [`load` overwrote another employer's listings, and read 45.000 as 45](k6-load-guesses-wrongly.md) | Fixed |
| [`declare-lost` gives up servers that are only cut off](k7-running-servers-are-declared-lost.md) | Fixed |
| [Two coordinators go on leading after a partition heals](k7-two-maps-go-on.md) | Fixed |
| [A server that kept its disk vouched for groups that it had joined since](kept-server-joins-the-old-groups.md) | Fixed |
| [One server that kept its disk let a branch go on with used epochs](kept-server-vouches-for-used-epochs.md) | Fixed |
| [A large bulk at a frozen router looked new, and undid later writes](large-bulk-at-frozen-router-looks-new.md) | Fixed |
| [The steps for a damaged group threw away its only copy](last-holder-is-not-waited-for.md) | Fixed |
| [A damaged last copy was thrown away if nobody had pooled it](last-holder-still-thrown-away.md) | Fixed |
| [Late updates passed, or were superseded by, updates that they did not commute with](late-upsert-loses-its-listing.md) | Fixed |
| [A write that was delayed on its way could follow a newer one](late-write-follows-a-newer-one.md) | Fixed |
| [`latest` left out what a scan had just shipped](latest-skips-a-scanned-round.md) | Fixed |
| [load replaced listings that differed only in a field of _source.excludes](load-is-blind-to-excluded-fields.md) | Fixed |
| [Four small files loaded as other listings](load-misreads-four-small-files.md) | Fixed |
| [`load` lost or misread rows, and exited 0](load-misreads-in-silence.md) | Fixed |
| [`load` stored salaries as dates, or divided them by 1,000](load-misreads-numbers.md) | Fixed |
| [`load` merged or doubled rows through their ids](load-picks-wrong-ids.md) | Fixed |
| [`load` replaced a listing that was written after its check](load-replaces-a-later-namesake.md) | Fixed |
| [`load` sent a bulk again over a later delete or edit](load-resends-over-a-delete.md) | Fixed |
| [`load` took a damaged gzip member for the end of the file](load-stops-at-damaged-gzip.md) | Fixed |
| [A repository that was replaced by its copy got a gap in its log, on green](log-has-an-unseen-gap-after-a-move.md) | Fixed |
| [A deleted index's last writes could miss the log](log-outlasts-its-history.md) | Fixed |
| [After a cluster was put back from old disks, its log skipped new writes](log-skips-writes-after-old-disks.md) | Fixed |
| [A lost mount was taken for an empty repository](lost-mount-looks-empty.md) | Fixed |
| [A reindex that was reported lost went on writing](lost-task-runs-on.md) | Fixed |
| [The steps for a damaged group emptied the sound groups of the same server](manual-steps-empty-sound-groups.md) | Fixed |
| [A given-up bulk with many new fields followed a delete by query](many-short-waits-follow-a-delete-by-query.md) | Fixed |
| [A restored map could fork if most of a group was as old as the backup](maps-fork-behind-stale-servers.md) | Fixed |
| [Hibernate Search's mass indexer emptied the index](mass-indexer-empties-index.md) | Fixed |
| [`max_docs` in the URL overrode the body's](max-docs-in-the-url-overrides-the-body.md) | Fixed |
| [A merge of maps drops templates, pipelines and repositories](merge-drops-templates.md) | Fixed |
| [A restored moment names a default pipeline that the backup lacks](moment-lacks-its-default-pipeline.md) | Fixed |
| [The backup of an index with a `$oid` field did not restore](mongo-fields-backup-does-not-restore.md) | Fixed |
| [A move from OpenSearch left out a shard that was away](move-drops-a-shard.md) | Fixed |
| [The move from OpenSearch dropped listings that shared an id](move-merges-namesakes.md) | Fixed |
| [A move from OpenSearch missed the last writes](move-misses-last-writes.md) | Fixed |
| [A held-up bulk followed its alias, and undid later deletes and edits](moved-alias-revives-deleted.md) | Fixed |
| [Moving from OpenSearch, or an export, changed listings](moving-changes-listings.md) | Fixed |
| [load cut a MySQL dump at each carriage return](mysql-dump-is-cut-at-a-return.md) | Fixed |
| [`knn` could not tell very near vectors apart](near-vectors-all-tie.md) | Fixed |
| [A feed that always had `--same-feed` lost a listing to another's `--id-field`](new-feed-loses-a-namesake-to-a-named-one.md) | Fixed |
| [A new field changed the meaning of a scroll, a reindex or a delete by query](new-field-changes-a-running-query.md) | Fixed |
| [A held-up write with a new field slipped past a delete by that field](new-field-slips-past-a-delete-by-query.md) | Fixed |
| [A lost server's newest disk does not end the wait after a rollback](newest-disk-returns-to-a-rollback.md) | Fixed |
| [A null filter made an alias of every listing](null-filter-at-creation.md) | Fixed |
| [A null list of ids let a delete by query take every listing](null-ids-delete-everything.md) | Fixed |
| [A cluster whose disks were older than its shipped log stayed green](old-disks-go-green-beside-the-log.md) | Fixed |
| [After a return to old disks, `latest` undoes shipped deletes and edits](old-disks-undo-shipped-deletes.md) | Fixed |
| [A large export from 0.1.0, or from a smaller cluster, could not be restored](old-export-does-not-restore.md) | Fixed |
| [An old map with new servers hid the later writes of an undeleted index](old-map-and-new-servers-hide-later-writes.md) | Fixed |
| [An older map made the servers erase every index that it lacked](old-map-erases-index.md) | Fixed |
| [A refused write under a restored map erased a mapping, or shadowed an alias](old-map-takes-definitions.md) | Fixed |
| [Going back to 2e4dda70 ignored a returning server's checkpoint](old-release-ignores-checkpoints.md) | Fixed |
| [One bad byte in each store of 47c6f86 cost every listing at the upgrade](old-store-left-unread.md) | Fixed |
| [One bad bit dropped a returning server's checkpoint](one-bad-bit-drops-the-checkpoint.md) | Fixed |
| [One listing failed every restore of its index](one-listing-spoils-every-restore.md) | Fixed |
| [A server deleted the last copy of its groups](only-copies-deleted.md) | Fixed |
| [A write that got a 500 was applied after a later noop, 404 or write by query](outcomes-before-unknown-writes.md) | Fixed |
| [Two exports to one file destroyed it](overlapping-exports.md) | Fixed |
| [After a server's short pause, an acknowledged delete was dropped for an earlier edit](paused-leader-drops-a-later-delete.md) | Fixed |
| [A router that was paused through a restore of the map gave its lost steps to a server, or kept them](paused-router-feeds-lost-steps.md) | Fixed |
| [A frozen server made a cluster delete its own shipped rounds](paused-server-deletes-shipped-rounds.md) | Fixed |
| [The saved pins had question marks if the locale was not installed](pins-saved-as-question-marks.md) | Fixed |
| [A held-up write took a later date, and undid a later delete](pipelined-request-redates-a-write.md) | Fixed |
| [A power cut after a command's success left empty certificates, or no export](power-cut-after-success.md) | Fixed |
| [Query strings and `multi_match` found other listings than OpenSearch's](query-string-differences.md) | Fixed |
| [A feed's recorded id field was lost, or went to another feed](recorded-ids-go-to-the-wrong-feed.md) | Fixed |
| [One feed's record of rows and names misread another, and one odd element changed all listings](recorded-xml-goes-to-the-wrong-feed.md) | Fixed |
| [A reindex followed its destination alias after it had started](reindex-follows-a-moved-alias.md) | Fixed |
| [A reindex's copy superseded the write that it had missed](reindex-supersedes-a-write-that-it-missed.md) | Fixed |
| [`load` went back to `company:id` if one job's guid happened to equal it](reload-takes-the-company-id-by-coincidence.md) | Fixed |
| [A returning lost server dropped its deletes, and edits that a reloaded backup hid](reloaded-backup-hides-returning-edits.md) | Fixed |
| [A scoped user's replacement erased an acknowledged write of a hidden field](replace-erases-earlier-hidden-update.md) | Fixed |
| [A group started again empty, though a server had its listings](replaced-member-not-asked.md) | Fixed |
| [Parts of a request were dropped or garbled without a word](requests-read-in-part.md) | Fixed |
| [A bad byte just after a rescue cost hundreds of listings](rescued-listings-sit-in-the-log.md) | Fixed |
| [After a server's restart, a reindex leaves out listings for a delete that came before it](restart-redates-an-earlier-delete.md) | Fixed |
| [`snapshot restore` deleted a live index](restore-command-deletes-live-index.md) | Fixed |
| [A restore left a shared alias on one index, opened it too early, and could not be run again](restore-mishandles-aliases.md) | Fixed |
| [A restore succeeded with empty indexes](restore-opens-empty-indexes.md) | Fixed |
| [A restore after a wrong delete brought nothing back, with exit 0](restore-skips-deleted.md) | Fixed |
| [An index that was restored in place had no log](restored-index-is-not-logged.md) | Fixed |
| [Health did not name the listings of a lost server that resumed](resumed-lost-server-is-silent.md) | Fixed |
| [A lost holder that returns as its group restarts empty sets nothing aside](return-races-an-empty-restart.md) | Fixed |
| [A server that was declared lost and returned threw away what only it had](returned-lost-server-loses-listings.md) | Fixed |
| [A jump of a router's clock put rounds out of order](router-clock-breaks-the-log.md) | Fixed |
| [After a router's failover, `latest` repeated a restore to a wrong moment](router-failover-keeps-a-wrong-restore.md) | Fixed |
| [A machine with a router voted twice on the time](routers-machine-votes-twice.md) | Fixed |
| [A server that ran on after it was declared lost set nothing aside](running-holder-declared-lost.md) | Fixed |
| [A running router could fail to notice a rollback](running-router-is-no-witness.md) | Fixed |
| [Running servers followed the steps of a restored map, which was never merged](running-servers-follow-a-forked-map.md) | Fixed |
| [`load --same-feed` replaced the wrong listings](same-feed-replaces-the-wrong-namesakes.md) | Fixed |
| [A scoped user's update dropped the empty elements of arrays that it did not touch](scoped-update-drops-empty-elements.md) | Fixed |
| [A scroll or point in time left out a listing that was edited twice as it opened](scroll-drops-a-listing-edited-twice.md) | Fixed |
| [The scrub missed damage under cached pages](scrub-reads-the-page-cache.md) | Fixed |
| [`load` replaced another feed's listings](second-feed-overwrites.md) | Fixed |
| [Two clusters made from the same settings took each other's disks](second-new-cluster.md) | Fixed |
| [A second start on old disks went green, though the shipped log had writes that they lacked](second-old-disks-go-green.md) | Fixed |
| [A second run of a server's name brought deleted listings back](second-run-of-a-name.md) | Fixed |
| [Deleted ids that were set aside did not load](set-aside-tombstones-do-not-load.md) | Fixed |
| [Another cluster's rounds hid where a log stood](shared-repository-ends-the-log.md) | Fixed |
| [A network drop of under 2 s can bring deleted listings back](short-cut-revives-deleted.md) | Fixed |
| [A router that was frozen for under half a second brought deleted listings back](short-freeze-revives-deleted.md) | Fixed |
| [A delete of what is unlike a text took the listings that were like it](similar-listings-are-deleted.md) | Fixed |
| [A null alias filter, or a size of 0, let a delete take every listing](slips-delete-everything.md) | Fixed |
| [A request was dated by its head, though its client made the rest later](slow-body-is-superseded.md) | Fixed |
| [Under restored coordinators, a stale server evicted the current ones](stale-server-evicts-the-current-ones.md) | Fixed |
| [A server that was down before all others were lost passes for an old disk](stale-survivor-passes-for-an-old-disk.md) | Fixed |
| [A write of two lost servers was dropped if they stopped before the links healed](stopped-lost-servers-go-by-terms.md) | Fixed |
| [A streamed bulk's line was superseded by a write that its client had seen](streamed-bulk-is-superseded.md) | Fixed |
| [A superseded upsert lost the fields that it would have created](superseded-upsert-loses-its-fields.md) | Fixed |
| [A suspended machine could answer on an ended lease](suspended-machine.md) | Fixed |
| [Deleting a snapshot erased a repository in a subfolder](sweep-wipes-inner-repository.md) | Fixed |
| [A takeover whose reply was lost ended the log](takeover-drops-the-log.md) | Fixed |
| [A delete by query that was answered with a task deleted its client's next write](task-deletes-the-next-write.md) | Fixed |
| [A task outlived its user's key](task-outlived-its-key.md) | Fixed |
| [One bad bit on each of three servers took every listing away](three-bad-bytes.md) | Fixed |
| [Over HTTPS, a write was applied after its client had closed](tls-close-revives-deleted.md) | Fixed |
| [`DELETE /jobs%20` deleted `jobs`](trailing-space-deletes-an-index.md) | Fixed |
| [`--same-feed` took its ids from the wrong field, and replaced or doubled listings](unchanged-rows-prove-the-wrong-ids.md) | Fixed |
| [A router that could not confirm its map denied indexes, and used the one that an alias had left](unconfirmed-map.md) | Fixed |
| [An index whose deletion was undone by old disks restores without its later writes](undeleted-index-has-a-dead-log.md) | Fixed |
| [A delete by query that matches nothing makes a running reindex leave out the rest](unrelated-delete-empties-a-reindex.md) | Fixed |
| [An update that was held up in its read undid a later write](update-held-in-its-read-undoes-a-later-write.md) | Fixed |
| [An upgrade with little spare disk called sound stores damaged](upgrade-calls-sound-stores-damaged.md) | Fixed |
| [A write that waited for the coordinators outlived the deletion of its index](waited-write-brings-a-deleted-index-back.md) | Fixed |
| [A write that waited for the coordinators followed its alias past a delete by query](waited-write-follows-its-alias-past-a-delete.md) | Fixed |
| [A deletion that waits takes the writes that are acknowledged meanwhile](waiting-deletion-takes-later-writes.md) | Fixed |
| [`declare-lost` accepted a running holder with a sound copy](waiting-holder-passes-for-lost.md) | Fixed |
| [A normalizer removed a wildcard's stars, so a delete by query removed the wrong listing](wildcard-loses-its-stars.md) | Fixed |
| [A workbook's 2026-0017 replaced the different listing 17](workbook-code-replaces-another-listing.md) | Fixed |
| [A write was applied after its client had hung up and deleted the listing](write-outlives-its-client.md) | Fixed |
| [A given-up write that waits for the coordinators follows a delete](write-waiting-for-a-field-follows-a-delete.md) | Fixed |
| [A write followed an index, and not the name that its client gave](writer-forgets-the-alias.md) | Fixed |

## Wrong answers

| Bug | Status |
|---|---|
| [A copy of a cluster that shares its repository can supply a third cluster's restore](copy-supplies-a-third-clusters-restore.md) | Partly fixed |
| [A copy of a cluster that keeps the coordinators' names takes its original's map](copy-with-the-same-names-takes-the-map.md) | Open |
| [Pages by `from` in a point in time can repeat listings](filled-first-page-repeats-after-restarts.md) | Partly fixed |
| [A range facet on a float can differ from OpenSearch's at its bounds](float-range-facet-bounds.md) | Not a bug |
| [A cursor could silently get other weights](k13-cursor-gets-other-weights.md) | Partly fixed |
| [A notice that has every key of the listings loads as one](notice-with-every-key-loads.md) | Open |
| [An index from before 0.3.0 misses plurals under `jobs` until it is redefined](old-index-misses-plurals.md) | Open |
| [Pages by from, in order of score, can repeat or skip a listing](paging-by-from.md) | An assumption |
| [A row of rounded means under an unknown label loads as a listing](rounded-means-load-as-a-listing.md) | Open |
| [While a server is away, edits and deletes change no weight](absent-server-freezes-weights.md) | Fixed |
| [While a server is away, growth publishes term counts that lack its listings](absent-server-skews-scores.md) | Fixed |
| [A cut-off server showed an index after its deletion was acknowledged](acknowledged-change-misses-leased-server.md) | Fixed |
| [A search for similar jobs through a filtered alias found none](alias-filter-reaches-too-far.md) | Fixed |
| [A restore put an alias on an index and its replacement](alias-on-both-at-a-moment.md) | Fixed |
| [Five small faults of aliases and tasks](aliases-and-tasks-small-cases.md) | Fixed |
| [Searches under custom analysis differed from OpenSearch's](analysis-differs-from-opensearch.md) | Fixed |
| [`search_as_you_type` ranks otherwise than OpenSearch around stop words](as-you-type-ranks-by-false-pairs.md) | Fixed |
| [Small differences around aliases and URL parameters](boards-small-differences.md) | Fixed |
| [A boost of 0 on a function_score changed its matches](boost-and-min-score.md) | Fixed |
| [Two additions to one id in a bulk were applied in the opposite order](bulk-additions-run-out-of-order.md) | Fixed |
| [A bulk under way kept the old mapping, so a new field missed its listings](bulk-keeps-the-old-mapping.md) | Fixed |
| [A large bulk refused a listing that fits](bulk-refuses-a-listing-that-fits.md) | Fixed |
| [A collapsed search with no match emptied its global facets](collapse-empties-global-facets.md) | Fixed |
| [A listing with several values was an inner hit of several groups](collapse-inner-hits-twice.md) | Fixed |
| [Collapsing joined the value -2^63 with the listings that have none](collapse-on-the-least-long.md) | Fixed |
| [A collapsed page with inner hits came short under edits](collapse-page-short-under-edits.md) | Fixed |
| [A collapsed page kept the gaps of an outage that had ended, and named no server](collapsed-page-keeps-an-outages-gaps.md) | Fixed |
| [A completion context's `path` worked only for a plain keyword](completion-context-by-path.md) | Fixed |
| [An index template drops the dynamic templates of its components](components-lose-dynamic-templates.md) | Fixed |
| [The pages of a `composite` facet looped, or skipped buckets](composite-pages-loop.md) | Fixed |
| [A cursor by score ended early at a new field, if its query weighed no term](constant-score-cursor-outlives-a-new-field.md) | Fixed |
| [A copy of a cluster supplied the original's moments](copy-supplies-moments.md) | Fixed |
| [A copy with the cluster's memory mixed its rounds into the original's](copy-with-memory-shares-the-label.md) | Fixed |
| [A terms facet was no longer exact while a server was away](cover-cuts-terms-facet.md) | Fixed |
| [Paging by a very large long skipped listings or never ended](cursor-near-the-largest-long.md) | Fixed |
| [A first server that reached no other gave a new index no statistics](cut-off-root-flattens-scores.md) | Fixed |
| [A recovery from damage just after a split doubled listings](damage-after-split-doubles.md) | Fixed |
| [Damage to a mapped index file can give wrong hits until the next checksum round](damaged-mapped-page.md) | Fixed |
| [A dead machine kept its vote on the time](dead-machine-keeps-its-vote.md) | Fixed |
| [Health advised `declare-lost` for a server that was running](declare-lost-advised-for-a-running-server.md) | Fixed |
| [A deep reply loaded as one listing](deep-reply-loads-as-one-listing.md) | Fixed |
| [Six small wrong answers about aliases and definitions](definition-wrong-answers.md) | Fixed |
| [Small differences from OpenSearch in the document API](document-api-small-differences.md) | Fixed |
| [Dotted keys made several values of one range or completion](dotted-bounds-match-every-value.md) | Fixed |
| [In the upgrade, a point in dotted keys was acknowledged and not found](dotted-keys-in-an-upgrade.md) | Fixed |
| [An update by dotted keys left a listing at its old place too](dotted-update-keeps-the-old-point.md) | Fixed |
| [`drain --wait` said that a full server held nothing, and never ended for a dead one](drain-wait.md) | Fixed |
| [A dump whose ids have a backslash is doubled by its first load after 0.2.0](dump-ids-change-after-upgrade.md) | Fixed |
| [A database's text dump loses the quotes around a value](dump-loses-its-quotes.md) | Fixed |
| [Editing a listing's weight made the best completion vanish](edits-drop-completions.md) | Fixed |
| [A held-up script with `ctx._now` set back a later one's time](equal-script-sets-the-time-back.md) | Fixed |
| [A low `max_expansions` chose the wrong terms](expansions-came-from-statistics.md) | Fixed |
| [An early timeout made a router drop listings from later answers](expired-search-corrupts-router.md) | Fixed |
| [Under an expiry feed, a search came back short and named healthy servers](expiry-empties-a-page.md) | Fixed |
| [Facets showed an older version than the hits, and than the client's own edit](facets-show-older-versions.md) | Fixed |
| [A facet can count an older version after a get has shown the newer](facets-trail-an-unacknowledged-edit.md) | Fixed |
| [An XML feed's text is garbled with no warning](feed-text-is-garbled-silently.md) | Fixed |
| [A few servers could confirm a router's old map](few-servers-confirm-an-old-map.md) | Fixed |
| [A client that kept the first scroll id got one page for ever](first-scroll-id-never-ends.md) | Fixed |
| [Edits that were folded together took their versions out of order](folded-edits-out-of-order.md) | Fixed |
| [A moment whose definitions were forgotten got later ones](forgotten-definitions-are-guessed.md) | Fixed |
| [After a fork, the kept side carried on the other side's log](fork-mixes-the-log.md) | Fixed |
| [With a decay from now, search_after repeated listings](fresh-first-pages-repeat.md) | Fixed |
| [A snapshot taken just after a return to old disks gets writes that were given up](fresh-snapshot-gets-given-up-writes.md) | Fixed |
| [Differences in functions and terms facets](function-and-facet-differences.md) | Fixed |
| [A `now` that was rounded up for scores decided matches](future-now-decides-matches.md) | Fixed |
| [Health was green while a whole zone was down](green-with-a-zone-down.md) | Fixed |
| [Health was green when every group had lost its third copy](green-with-two-copies.md) | Fixed |
| [An XML feed that groups its jobs is loaded as one listing for each group](grouped-feed-loads-its-groups.md) | Fixed |
| [A cluster that grew to three machines and lost one was green with two copies](grown-cluster-green-with-two-copies.md) | Fixed |
| [A text cut inside an emoji could not be found](half-emoji-hides-listing.md) | Fixed |
| [A heading took the field that a later one spelled exactly](heading-takes-anothers-field.md) | Fixed |
| [A delete by query that was held up counted earlier writes as conflicts](held-by-query-reports-false-conflicts.md) | Fixed |
| [HTML in an XML description becomes an object, or is escaped in part](html-in-a-feed-is-misread.md) | Fixed |
| [A hybrid search's `post_filter` narrowed its facets](hybrid-post-filter-narrows-facets.md) | Fixed |
| [A range ignored `include_lower` after `gt`](include-lower-is-ignored.md) | Fixed |
| [A collapsed search showed one version of a listing and counted another](inner-hits-disagree-with-facets.md) | Fixed |
| [A leader took a joiner's word that an edit could be shown](joiner-taken-as-a-witness.md) | Fixed |
| [knn gave too few hits, and hybrid gave wrong scores and repeated listings](k11-preliminary-search-is-another-view.md) | Fixed |
| [A collapsed page lacked the newest employer that its own facet counted](k14-collapsed-page-lacks-an-employer.md) | Fixed |
| [Under edits, knn showed the farthest listing among the nearest](knn-keeps-a-listing-that-moved-away.md) | Fixed |
| [A large page with facets named a healthy server under steady edits](large-page-outrun-by-edits.md) | Fixed |
| [A held change of settings reached the index that its alias had moved to](late-change-follows-its-alias.md) | Fixed |
| [A late script got a noop from a later write](late-script-got-a-noop.md) | Fixed |
| [A held-up update passed a delete by query, and two kinds of update were refused needlessly](late-update-slips-past-a-delete-by-query.md) | Fixed |
| [`latest` gave a deleted index though another had its name](latest-passes-over-a-new-index.md) | Fixed |
| [`latest` names a moment, and gives an index that had been replaced by then](latest-undoes-a-repair.md) | Fixed |
| [`load` doubled an edited row, and let a hit replace another index's](load-doubles-an-edited-row.md) | Fixed |
| [`load` dropped a dump's text `\N`, and loaded a notice that had an id](load-drops-a-text-and-keeps-a-notice.md) | Fixed |
| [`load` reported success although servers had not confirmed its refresh](load-ignores-its-refresh.md) | Fixed |
| [`load` misread escapes, codes, zones, calendars and notices](load-misreads-escapes-codes-and-dates.md) | Fixed |
| [`load` took hidden rows, and misread three kinds of cell](load-misreads-four-kinds-of-cell.md) | Fixed |
| [`load` misread a few odd numbers](load-misreads-odd-numbers.md) | Fixed |
| [`load` ignores `dynamic_templates`](load-overrides-dynamic-templates.md) | Fixed |
| [`load` replaced a template's fields with its guesses](load-overrides-template.md) | Fixed |
| [`load` emptied a template's filtered alias](load-overrides-the-template.md) | Fixed |
| [`load` typed no field inside a nested object](load-skips-inner-types.md) | Fixed |
| [Five ways in which `load` exited 0 with other data](load-small-cases.md) | Fixed |
| [`load` succeeded though its index had been deleted](load-succeeds-though-its-index-was-deleted.md) | Fixed |
| [`load` took a notice for a listing, and let a versioned hit replace another index's](load-takes-a-notice-or-a-foreign-hit.md) | Fixed |
| [A sound copy rejoined a group that had given up listings, and differed from it](lost-holder-returns-and-differs.md) | Fixed |
| [Listings that were mended or copied back stayed out of searches after a kill](mended-listings-stay-unsearchable.md) | Fixed |
| [A merge of forked maps drops a template's alias](merge-drops-a-templates-alias.md) | Fixed |
| [An alias that two forks had moved named both indexes](merged-alias-names-both-indexes.md) | Fixed |
| [A function_score with min_score scored from within a filter](min-score-filter-scores.md) | Fixed |
| [`min_score` cuts other random scores than the hits show](min-score-keeps-other-random-scores.md) | Fixed |
| [A moment was misdated on two machines, or by a server that heard late](misdated-moments.md) | Fixed |
| [A moment at which the log was off got later definitions](moment-before-the-log-gets-later-definitions.md) | Fixed |
| [A moment got later definitions than its own](moment-gets-a-much-later-definition.md) | Fixed |
| [A moment was only as true as the leaders' clocks](moments-go-by-the-leaders-clocks.md) | Fixed |
| [A feed with `_id`s forgot its `--id-field`, and was doubled](mongo-feed-forgets-its-id-field.md) | Fixed |
| [The steps for moving from OpenSearch dropped aliases and settings](move-drops-aliases-and-settings.md) | Fixed |
| [An alias that moved during a bulk put one id's items out of order](moved-alias-reorders-a-bulk.md) | Fixed |
| [Scores changed with no write while listings moved](moves-change-scores.md) | Fixed |
| [A negated word on unmapped fields dropped every listing](negation-on-an-unmapped-field.md) | Fixed |
| [A new field made a point in time end early, or repeat listings](new-field-cuts-a-point-in-time-short.md) | Fixed |
| [After a new field, the second page by `from` repeats the first](new-field-repeats-a-filled-page.md) | Fixed |
| [After one zone's loss, a router that starts ranks otherwise than one that ran on](new-router-scores-by-survivors.md) | Fixed |
| [A new spelling made a point in time's second page repeat the first](new-spelling-repeats-a-filled-page.md) | Fixed |
| [After new synonyms, a point in time that was sorted by a field repeated or skipped listings](new-synonyms-shift-a-point-in-time.md) | Fixed |
| [A workbook's time past midnight is loaded as a date in 1900](night-shift-ends-in-1900.md) | Fixed |
| [Nulls in the bulk that mapped a field lost its template's `null_value`](null-beside-a-new-field-loses-its-null-value.md) | Fixed |
| [Three odd values were misread](odd-values-in-new-spellings.md) | Fixed |
| [A backup from before the upgrade brought back a deleted index](old-backup-revives-deleted-index.md) | Fixed |
| [An old map denies an index, and acknowledges a deletion that does not hold](old-map-answers-for-indexes.md) | Fixed |
| [In a rolling upgrade, a point in time's second page repeated the first](old-router-repeats-a-filled-page.md) | Fixed |
| [An old snapshot stood in for a later index of its name](old-snapshot-hides-a-deleted-successor.md) | Fixed |
| [One odd job turns an XML object into markup in all listings](one-job-turns-objects-into-markup.md) | Fixed |
| [A first file of one job loaded its contacts, and so did every later file](one-jobs-contacts-stay-the-listings.md) | Fixed |
| [After a group went on from an older disk, a third of its listings were in no search](orphans-after-rollback.md) | Fixed |
| [Other searches pushed out the note of a filled first page](other-searches-evict-a-pages-note.md) | Fixed |
| [One index's outage made another's searches partial](outage-of-another-index.md) | Fixed |
| [A partial answer passed for a complete one while a router waited for a spare](own-relay-left-shares-unnamed.md) | Fixed |
| [An owner whose poll outlasted its pair showed an older version](owner-trusts-a-poll-across-epochs.md) | Fixed |
| [Scrolls and search_after skipped or repeated unchanged listings](pages-lose-their-weights.md) | Fixed |
| [Pages with titles of their own were loaded as one listing each](pages-with-titles-load-as-listings.md) | Fixed |
| [Pages of two indexes skipped listings if unmapped_type was not the other's type](paging-with-another-unmapped-type.md) | Fixed |
| [`load` read a pair of ids as a decimal](pairs-of-ids-become-decimals.md) | Fixed |
| [A pattern of field names passes over range fields](patterns-pass-over-ranges.md) | Fixed |
| [A router that was paused through a restore of the map kept a map of its own for good](paused-router-forks-its-map.md) | Fixed |
| [A paused router counted by an old filter, and refused a valid sort](paused-router-uses-old-definition.md) | Fixed |
| [A root that returned without a restart brought back its old counts](paused-server-brings-back-old-counts.md) | Fixed |
| [A moment is restored with an old mapping if only late servers dated the change](paused-server-misdates-a-change.md) | Fixed |
| [The phrase suggester shows a filler and doubles a word](phrase-suggestions-repeat-words.md) | Fixed |
| [Under `jobs`, some plurals did not find their singulars](plurals-miss-under-jobs.md) | Fixed |
| [A point in time that was paged by from skipped a listing after a delete](point-in-time-by-from-skips.md) | Fixed |
| [With a post_filter, a point in time's facets counted newer listings and lost edited ones](point-in-time-facets-miscount.md) | Fixed |
| [`load` let a postcode be read as a geohash](postcode-is-read-as-a-geohash.md) | Fixed |
| [Which XML element gets a field's name depends on the order of the listings](prefixed-fields-swap-names.md) | Fixed |
| [A radius that just missed the other pole matched it](radius-to-the-other-pole.md) | Fixed |
| [A range facet from 1e19 counted the largest long](range-facet-beyond-the-longs.md) | Fixed |
| [A range facet put listings in the wrong bucket](range-facet-bounds-differ.md) | Fixed |
| [A range facet counted a missing float below its bound](range-facet-misplaces-missing-float.md) | Fixed |
| [Ranges and templated points differed from OpenSearch at their edges](ranges-and-points-differ-at-the-edges.md) | Fixed |
| [Combinations of search options gave wrong answers](ranking-combinations.md) | Fixed |
| [The `term` suggester took rare words for misspellings](rare-words-are-corrected.md) | Fixed |
| [A very rare word weighed too little, so its listing could miss the first place](rare-words-weigh-too-little.md) | Fixed |
| [On Kubernetes, empty disks founded a second cluster while the tickets lasted](read-only-tickets-found-twice.md) | Fixed |
| [A recorded dialect garbled a later table](recorded-dialect-garbles-a-quoted-table.md) | Fixed |
| [`_redefine` built nothing for a filter that was listed in one string](redefine-skips-listed-filter.md) | Fixed |
| [A redefinition succeeded, and stored listings still lacked fields](redefinition-leaves-fields-unindexed.md) | Fixed |
| [A field that first comes during a redefinition ignores the new dynamic templates](redefinition-maps-by-the-old-templates.md) | Fixed |
| [A redefinition widened a scroll in order of id](redefinition-widens-a-scroll.md) | Fixed |
| [A write's `refresh` covered only its own group](refresh-covers-one-group.md) | Fixed |
| [A reindex copied listings that its query excluded](reindex-copies-what-its-query-excludes.md) | Fixed |
| [A feed without ids was doubled after an upgrade](reload-after-upgrade-duplicates.md) | Fixed |
| [A reload doubled a feed after a field's type had changed](reload-doubles-after-a-type-changes.md) | Fixed |
| [A reload doubled a listing once its namesakes were deleted](reload-doubles-after-deletes.md) | Fixed |
| [Under a scope with `now`, a listing whose dates are renewed leaves a scroll](renewed-listing-leaves-a-scroll-under-now.md) | Fixed |
| [A lone member resigned to an older disk, and undid writes that gets had shown](resigning-drops-shown-writes.md) | Fixed |
| [A listing whose spelling was edited dropped out of a fuzzy scroll, though it still matched](respelled-listing-leaves-a-fuzzy-paging.md) | Fixed |
| [A restore put an alias on an index and on its replacement, or failed on its filter](restore-gives-wrong-aliases.md) | Fixed |
| [A restore made a read-only alias writable](restore-makes-read-only-alias-writable.md) | Fixed |
| [A lost server that returned in an outage offered superseded listings as missing](return-in-an-outage-sets-aside-everything.md) | Fixed |
| [A replaced server that returned put stale and deleted listings into scores](returned-server-skews-scores.md) | Fixed |
| [A paused server gave a moment an old mapping and old aliases](returning-server-revives-an-old-definition.md) | Fixed |
| [A score that had lost its last digit got other weights](rounded-cursor-gets-other-weights.md) | Fixed |
| [A router asked only once for another's fuller counts](router-borrows-counts-only-once.md) | Fixed |
| [After a restart of the servers, a router that missed a purge keeps the counts from before it](router-declines-true-counts-for-good.md) | Fixed |
| [A router could rank by a search pipeline's old form after a change was acknowledged](router-ranks-by-an-old-pipeline.md) | Fixed |
| [After a return to old disks, a router showed lost versions in place of new edits](router-shows-hits-of-a-lost-history.md) | Fixed |
| [A row without an id made a feed take ids from content](rows-without-ids-outvote-a-feeds-id.md) | Fixed |
| [A running task is denied after a cut of the first server](running-task-denied.md) | Fixed |
| [A scoped user could block another's ids, and learn of hidden fields and listings](scope-gaps-in-ids-and-sources.md) | Fixed |
| [A scoped user could read hidden fields' names, and take its alias's name](scope-gaps-in-mappings-and-aliases.md) | Fixed |
| [Under a scope with `now`, scrolls and points in time lost listings](scope-with-now-loses-listings-in-paging.md) | Fixed |
| [A scoped user's script could be made to read a hidden field on its leader](scoped-rerun-trusts-hashes.md) | Fixed |
| [A dead server changed scores, pages and min_score totals](scores-change-when-a-server-dies.md) | Fixed |
| [Some scripts gave other results than OpenSearch's](script-results-differ.md) | Fixed |
| [A script took a listing at version 0 for a new one](script-took-version-zero-for-no-listing.md) | Fixed |
| [A search's script sees each of a listing's booleans once](scripts-see-each-boolean-once.md) | Fixed |
| [A scroll that began after a power cut lacked listings](scroll-after-a-power-cut-lacks-listings.md) | Fixed |
| [A scroll skipped or repeated listings when its sort field was mapped meanwhile](scroll-by-a-field-mapped-meanwhile.md) | Fixed |
| [A sorted scroll dropped or doubled edited listings](scroll-drops-edited-listings.md) | Fixed |
| [One page of a scroll shows a listing twice](scroll-page-shows-a-listing-twice.md) | Fixed |
| [A scroll with a facet and a suggester ended after one page](scroll-with-suggest-ends-after-a-page.md) | Fixed |
| [The `search` command leaves out `search_as_you_type` fields](search-command-skips-type-ahead.md) | Fixed |
| [A search that met an index's deletion stalled, and failed if it then met a second](search-fails-at-alias-switch.md) | Fixed |
| [A search showed a hit whose new field its query excludes](search-shows-excluded-listing.md) | Fixed |
| [A second dead machine set a wrong clock free](second-dead-machine-frees-a-wrong-clock.md) | Fixed |
| [A second restart left acknowledged listings out of searches](second-restart-hides-listings.md) | Fixed |
| [A server that was stopped while it rejoined hid listings from searches for good](second-stop-hides-listings.md) | Fixed |
| [Searches of several indexes were refused as mapped differently when they were not](several-indexes-falsely-refused.md) | Fixed |
| [A quick return to the newest disks hid the history between](short-return-loses-its-branch.md) | Fixed |
| [`more_like_this` found nothing through a pattern of fields](similar-jobs-by-field-pattern.md) | Fixed |
| [Two loads into one index at once can lose the record of one feed](simultaneous-loads-lose-a-record.md) | Fixed |
| [Adding servers left listings doubled, and deleted ones back, in searches](split-doubles-and-revives-listings.md) | Fixed |
| [A point in time gave Spring Data's cursor an empty first page](spring-cursor-gets-an-empty-page.md) | Fixed |
| [A new Java or Lucene left stale terms in the search index](stale-terms-after-a-new-java.md) | Fixed |
| [A stopped restore was reported as a success](stopped-restore-reports-success.md) | Fixed |
| [An old snapshot stood in for an index that was rebuilt before an upgrade](successor-from-before-upgrade-is-hidden.md) | Fixed |
| [After most servers had died, scores came from the survivor's listings alone](survivor-publishes-partial-counts.md) | Fixed |
| [A dynamic template for whole numbers took a column with decimal commas](template-takes-decimals-for-whole-numbers.md) | Fixed |
| [A terms facet gave low counts with an error bound of 0](terms-error-bound-zero.md) | Fixed |
| [A third cluster restored a copy's history while the original ran](third-cluster-reads-a-copys-rounds.md) | Fixed |
| [A boost of 1e-45 gave the wrong hits](tiny-boost-changes-hits.md) | Fixed |
| [A workbook's row of totals, or a banner, is stored as a listing](totals-row-loads-as-a-listing.md) | Fixed |
| [A row of totals under an unknown label loads as a listing](totals-under-an-unknown-label-load.md) | Fixed |
| [Two machines forgot that their clocks had disagreed](two-clocks-forgotten-in-an-outage.md) | Fixed |
| [Two copies of one backup share a site, so a third cluster restores the wrong one's data](two-copies-of-one-backup-share-a-site.md) | Fixed |
| [Two running copies of a cluster took each other's log](two-copies-share-a-log.md) | Fixed |
| [Under `jobs`, typing "men" finds managers and no mentor](typing-men-finds-managers.md) | Fixed |
| [A search that no server answered was a 200 with no hits](unanswered-search-is-a-200.md) | Fixed |
| [Formulas that were never calculated are loaded as 0](uncalculated-formulas-load-as-zero.md) | Fixed |
| [`declare-lost` of a coordinator succeeded although no coordinator ran](unheard-declaration.md) | Fixed |
| [A log from before there were branches was mixed with a later history](unlabelled-log-mixes-histories.md) | Fixed |
| [A table with tabs and no quoting loses the quotes around a value](unquoted-table-loses-its-quotes.md) | Fixed |
| [An untouched match comes after a scroll's total](untouched-match-is-past-the-total.md) | Fixed |
| [An upgrade made a type-ahead scroll drop listings](upgrade-reorders-a-type-ahead-scroll.md) | Fixed |
| [Listings that an earlier release had deleted came back from a damaged store](upgraded-store-revives-deleted.md) | Fixed |
| [A word list's first line kept its byte order mark](word-list-keeps-its-mark.md) | Fixed |
| [A workbook's postcodes, telephone numbers and references lose digits](workbook-codes-lose-their-zeros.md) | Fixed |
| [A workbook's error cell is known only by its spelling](workbook-errors-go-by-spelling.md) | Fixed |
| [A write during a restore took the name of its alias](write-during-restore-takes-the-alias.md) | Fixed |
| [A machine with a wrong clock voted twice](wrong-machine-votes-twice.md) | Fixed |
| [An XML export of a database loads its other tables as listings](xml-dump-loads-other-tables.md) | Fixed |

## Security

| Bug | Status |
|---|---|
| [Scoped users without a prefix share their free ids](scoped-users-share-free-ids.md) | Open |
| [Private details of single listings stayed on disk after their index was deleted](deleted-contacts-stay-in-dictionaries.md) | Fixed |
| [A key that ends in a dot let a scoped user write and read a hidden field](dotted-key-passes-hidden-field.md) | Fixed |
| [A node went on trusting a dropped authority](dropped-authority-stays-trusted.md) | Fixed |
| [`export` of a filtered alias wrote the whole index](export-ignores-alias-filter.md) | Fixed |
| [`export --overwrite` replaced a link, and opened a private backup to all](export-replaces-a-link.md) | Fixed |
| [A listing's keyword could forge lines in servers' logs](forged-log-lines.md) | Fixed |
| [A `--hide` pattern with a key's final dot hid nothing](hide-pattern-with-a-dot-hides-nothing.md) | Fixed |
| [The routers' HTTPS key was enough to join the cluster](https-key-joins-cluster.md) | Fixed |
| [A null in a scope's filter opened the index, and a wrapped `now` was 1970](null-in-filter-opens-index.md) | Fixed |
| [A scoped user could block another's id for good](scoped-user-exhausts-an-id.md) | Fixed |
| [Any reader could end every user's scrolls, or take them all](scrolls-had-no-owners.md) | Fixed |
| [A user with two passwords could have two scopes](second-password-keeps-old-scope.md) | Fixed |
| [With shared scores, a suggester showed words that only others' listings have](suggester-shows-words-outside-filter.md) | Fixed |
| [The write role could cancel the admin's redefinition](writer-cancels-redefinition.md) | Fixed |

## Crashes and hangs

| Bug | Status |
|---|---|
| [Servers could not restart while another program kept their disk full](k24-full-disk-keeps-servers-down.md) | Partly fixed |
| [A message of over 128 MiB was dropped by its sender](large-message-is-dropped.md) | Partly fixed |
| [An index takes no writes if the coordinators fail while it is being deleted](seal-outlasts-the-coordinators.md) | Open |
| [Reading absent ids ended a router during an upgrade](absent-ids-kill-a-router-in-an-upgrade.md) | Fixed |
| [One alias request ended every server and router, at every start](alias-ends-the-cluster.md) | Fixed |
| [A few dozen aliases ran the coordinators out of memory, for good](aliases-fill-the-coordinators.md) | Fixed |
| [After every coordinator's disk was lost, a leader that missed the running servers never got their map](all-lost-leader-cut-off.md) | Fixed |
| [A bulk hung for minutes while one group was down](bulk-of-updates-hangs-beside-a-down-group.md) | Fixed |
| [Small bulks of updates ran a router out of heap](bulk-updates-kill-router.md) | Fixed |
| [Edits were refused for good when a word's mean was 33 and a third](cap-rounded-below-its-limit.md) | Fixed |
| [A checkpoint kept the last copy out of the cluster](checkpoint-keeps-the-last-copy-out.md) | Fixed |
| [Closed connections kept their half-read messages, and filled the heap](closed-connections-fill-the-heap.md) | Fixed |
| [One listing's completions stalled its index](completions-stall-the-index.md) | Fixed |
| [A search of a few large listings ran past its limit of CPU time](costly-search-never-ends.md) | Fixed |
| [A server that reached no other server kept its groups of two, which refused writes](cut-off-server-keeps-its-pairs.md) | Fixed |
| [A server on a full disk never started again once it was killed while opening](cut-opening-eats-the-start-reserve.md) | Fixed |
| [A store with an unreadable sector, or on its own mount point, was never repaired](damage-never-repaired.md) | Fixed |
| [A dead group failed the reads of other groups' ids](dead-group-fails-reads-of-healthy-ids.md) | Fixed |
| [One listing ended a router in `dictionary_decompounder`](decompounder-ends-the-router.md) | Fixed |
| [A stream of changes to a definition held a bulk up without end](definition-changes-starve-a-bulk.md) | Fixed |
| [Deleting the index that filled the disks freed no room](deleted-index-frees-no-room.md) | Fixed |
| [Optional fields ran servers out of heap](deltas-weighed-too-light.md) | Fixed |
| [A name with many dots stalled a filter on `_source`](dotted-names-stall-source-filters.md) | Fixed |
| [Empty sub-facets ended a router](empty-facets-kill-router.md) | Fixed |
| [A group stayed down though a lost holder had returned with every write](empty-partners-keep-a-returned-disk-waiting.md) | Fixed |
| [`export` waits for ever if a router goes silent in the middle of a reply](export-hangs.md) | Fixed |
| [A page of an export read every tombstone](export-page-reads-every-tombstone.md) | Fixed |
| [A terms facet on a keyword with many values ended every server](facet-on-many-values-kills-servers.md) | Fixed |
| [A fold met a null that the code cannot make](fold-meets-a-null.md) | Fixed |
| [A frozen bucket stopped another repository's log](frozen-bucket-stops-other-backups.md) | Fixed |
| [A full disk kept a returned server out of the cluster](full-disk-keeps-a-returned-server-out.md) | Fixed |
| [A server that started on a full disk exited](full-disk.md) | Fixed |
| [Full disks ended all searches, and health advised `declare-lost`](full-disks-end-searches.md) | Fixed |
| [Scripts that grew their listings ended a router](growing-scripts-ended-a-router.md) | Fixed |
| [Searches at the limits ended a router with a small heap](hard-searches-end-a-small-router.md) | Fixed |
| [One highlighted search ended a router](highlight-kills-router.md) | Fixed |
| [A hung disk failed writes for as long as it lasted, while health was green](hung-disk-stays-green.md) | Fixed |
| [A rebuild of many indexes with large listings ran a server out of heap](indexes-analyse-large-listings-at-once.md) | Fixed |
| [Searches with large scripts, sent one after another, ran servers out of heap](kept-scripts-fill-the-heap.md) | Fixed |
| [Large examples for `more_like_this` ended a router](large-examples-kill-the-router.md) | Fixed |
| [Redefinitions with a large `_meta` ended a small router](large-meta-ends-a-small-router.md) | Fixed |
| [One search ran its router out of memory](large-plan-kills-router.md) | Fixed |
| [Four large searches at once ended every server](large-plans-kill-servers.md) | Fixed |
| [Four large searches ended every server with a small heap](large-searches-fill-a-small-heap.md) | Fixed |
| [A snapshot of 20M listings finished no group in 19 minutes](large-snapshot-finishes-no-group.md) | Fixed |
| [Many large updates at once stalled a router](large-updates-stall-router.md) | Fixed |
| [A mended link delivered `declare-lost` to the coordinators that it was about](late-declaration-takes-the-other-leader.md) | Fixed |
| [2,000 simulated servers were never laid out](layout-outlasts-the-lead.md) | Fixed |
| [A leading coordinator that was cut off from the servers kept the lead](leader-cut-off-from-the-servers.md) | Fixed |
| [A leading coordinator that heard only its own machine's servers kept the lead](leader-hears-only-its-own-machine.md) | Fixed |
| [Servers that missed only the leading coordinator could not evict a failed peer](leader-misses-a-few-servers.md) | Fixed |
| [One listing with long object names ended a router](long-field-names-kill-router.md) | Fixed |
| [The keys of refused searches filled a router's heap](long-keys-fill-heap.md) | Fixed |
| [Highlighting with long tags could fill a router's heap](long-tags-fill-the-router.md) | Fixed |
| [Long words took memory and time that analysis did not count](long-words-outrun-the-budget.md) | Fixed |
| [A search waited 30 s for replies that were lost with a connection](lost-replies-hang-search.md) | Fixed |
| [`docvalue_fields` in many formats ended a router](many-formats-kill-the-router.md) | Fixed |
| [One bad bit in the header of map.log kept a coordinator from starting](map-log-header-damage.md) | Fixed |
| [Mending a group of well-compressed listings filled the heap](mending-pages-fill-the-heap.md) | Fixed |
| [A cluster that restarted in the middle of an upgrade never came back](mixed-coordinators-never-restart.md) | Fixed |
| [A bulk waited for silent coordinators once for each listing with a new field](new-field-bulk-hangs.md) | Fixed |
| [A field that was added during the upgrade closed its index on 0.3.0's nodes](new-mapping-closes-the-index-in-an-upgrade.md) | Fixed |
| [One small listing in each of many n-gram indexes ended the servers at every start](ngram-indexes-kill-servers.md) | Fixed |
| [Disks with no free inodes ended searches, while writes were taken](no-inodes-end-searches.md) | Fixed |
| [A server does not start when the temporary folder is mounted noexec](noexec-temporary-folder.md) | Fixed |
| [A definition from ed300521 ended the nodes after an upgrade](old-definition-stops-upgraded-cluster.md) | Fixed |
| [Old definitions filled the heap](old-definitions-fill-heap.md) | Fixed |
| [One bulk with new fields ran every server out of memory](old-definitions-fill-the-servers.md) | Fixed |
| [One closed search index stopped every write of a cluster](one-closed-index-stops-the-cluster.md) | Fixed |
| [One cut link made a green cluster refuse writes](one-cut-link-refuses-writes.md) | Fixed |
| [One search could run every server out of heap](one-search-kills-servers.md) | Fixed |
| [After an outage during growth, the empty new server counts as full](outage-ends-a-filling-early.md) | Fixed |
| [One cut link stopped the writes of a group of two for as long as it lasted](pair-link-cut-refuses-for-good.md) | Fixed |
| [One search stopped a router's other searches for minutes](percentiles-freeze-the-router.md) | Fixed |
| [One search of phrases ended every server](phrases-fill-the-heap.md) | Fixed |
| [Many phrases, or the largest listings, ran servers with many cores out of heap](phrases-on-many-threads-fill-the-heap.md) | Fixed |
| [Groups were given to full servers, and a full server never got its room back](plan-ignores-disks.md) | Fixed |
| [A power cut soon after a fold lost the whole search index](power-cut-loses-the-search-index.md) | Fixed |
| [A coordinator that had missed large changes could not catch up](raft-batch-strands-a-coordinator.md) | Fixed |
| [The coordinators could hang in an election after all their disks were lost](readmitted-coordinator-ends-itself.md) | Fixed |
| [After the loss of every coordinator, the new ones never took the map from running servers](refounding-ignores-running-servers.md) | Fixed |
| [While one group was down, every write with a refresh took 10 s](refresh-waits-for-a-dead-group.md) | Fixed |
| [Reads of a group's last member doubled until the router's heap was full](refused-reads-double.md) | Fixed |
| [A lost report stops a group's writes while it is searched](renewals-hide-a-lost-report.md) | Fixed |
| [Preliminary searches had no time limit in all](rescorers-outlast-every-limit.md) | Fixed |
| [One bad byte on a disk that was over half full kept its server out for good](rescue-fills-the-disk.md) | Fixed |
| [A rescue kept the source that its store was condemned for](rescue-keeps-a-bad-source.md) | Fixed |
| [A node that restarted among those of the next release would never have joined](restarted-node-never-learns-the-level.md) | Fixed |
| [One restored definition stopped every server for over 20 s](restored-definition-stops-all-writes.md) | Fixed |
| [A retired server held up the feature level, and every change after a restart](retired-server-blocks-a-restart.md) | Fixed |
| [A server that had been down for five minutes got no groups](returned-server-is-set-aside.md) | Fixed |
| [One small edit in each of many indexes ended every server](roomy-deltas-kill-servers.md) | Fixed |
| [A router that could not reach the first server ranked nothing](router-cut-off-from-the-root.md) | Fixed |
| [Routers ran out of memory in an overload](routers-run-out-of-memory.md) | Fixed |
| [One `toLowerCase` in a script held servers, routers and leaders for minutes](script-lowercase-outruns-limits.md) | Fixed |
| [An update script ended two of three servers](script-rerun-ends-servers.md) | Fixed |
| [The scrub leaked a byte of memory for each byte that it read](scrub-leaks-memory.md) | Fixed |
| [Writes that waited for a seal held up those to other indexes](sealed-writes-hold-up-other-indexes.md) | Fixed |
| [Listings that shared many values stopped every index's writes](shared-values-stop-writes.md) | Fixed |
| [Short patterns and repeated lookups took a router many seconds](short-searches-took-a-router-seconds.md) | Fixed |
| [A frozen group still failed a very large read](silent-group-fails-reads-of-healthy-ids.md) | Fixed |
| [One phrase with slop ended every server, or a router](sloppy-phrases-fill-the-heap.md) | Fixed |
| [After a restart of every server, one slow index kept all the others from answering](slow-index-stops-others-at-restart.md) | Fixed |
| [Deleting many listings that are slow to analyse held up other indexes' writes](slow-listings-hold-other-writes.md) | Fixed |
| [A slow redefinition stopped new indexes from answering, while green](slow-redefine-blocks-new-indexes.md) | Fixed |
| [Deletes and moves of large listings ran servers out of heap](small-entries-read-large-listings.md) | Fixed |
| [Small listings filled every disk](sparse-nested-fields-fill-the-disks.md) | Fixed |
| [Once the reserve was spent, servers' own writes failed their stores](spent-reserve-ends-searches.md) | Fixed |
| [Busy cores stopped a server's writes for 10 s or more](starved-flushes-stop-writes.md) | Fixed |
| [The servers of one starved machine were evicted while they answered](starved-machine-is-evicted.md) | Fixed |
| [A million equally common words ran servers out of heap](steered-list-fills-the-heap.md) | Fixed |
| [Two definitions with many stop filters ended every server, at every start](stop-filters-kill-nodes.md) | Fixed |
| [A word at its limit held up writes for ever, or stayed above it unnamed](stuck-words.md) | Fixed |
| [Servers that restarted on each other's addresses left the cluster red](swapped-addresses-strand-servers.md) | Fixed |
| [Two dozen indexes with large synonym lists ended every server, at every start](synonym-indexes-kill-servers.md) | Fixed |
| [Tasks' descriptions ended one server after another](task-descriptions-kill-servers.md) | Fixed |
| [Templates within their limit stopped backups](templates-stop-backups.md) | Fixed |
| [One listing, definition or query could end a process through analysis](unbounded-analysis.md) | Fixed |
| [A Java without `Unsafe` or the Vector API passed for a damaged index](unfit-java-passes-for-damage.md) | Fixed |
| [Listings with unique links ran servers out of heap](unique-keywords-fill-the-heap.md) | Fixed |
| [The upgrade's wait for green never ended if a server had ever died](upgrade-waits-for-ever-beside-a-retired-server.md) | Fixed |
| [A hundred large listings ended a router while they waited for a turn at analysis](waiting-listings-kill-router.md) | Fixed |
| [A server that only one following coordinator reached was never marked down](walled-off-server-stays-up.md) | Fixed |
| [Averages over millions of matches ran every server out of heap](wide-metrics-kill-servers.md) | Fixed |
| [Many distinct words ran servers out of heap, at every start too](word-counts-fill-the-heap.md) | Fixed |

## Balance

| Bug | Status |
|---|---|
| [Balance slows or refuses valid writes](balance-refuses-valid-writes.md) | Open |
| [A large cluster's first load crawls](first-load-crawls.md) | Partly fixed |
| [A redefinition refused single writes, and switched at 1.45x](redefinition-refuses-writes-and-ends-uneven.md) | Partly fixed |
| [After a server's return, words stood above 1.3x for seconds, or rose past it again](slow-levelling-after-a-return.md) | Fixed, but for one standstill that was not shown again |
| [A word can be above 1.3x at the instant of a server's return](unlevel-at-a-return.md) | Partly fixed |
| [A word whose listings are in too few groups stays above 1.3x](word-of-one-group.md) | Open |
| [The balance report counted too few listings just after a rebuild](balance-undercounts-after-a-loss.md) | Fixed |
| [A drain starts at a level moment between moves](drain-starts-between-moves.md) | Fixed |
| [A draining server takes the writes that the others have no room for](draining-server-takes-the-crowded-word.md) | Fixed |
| [Edits crowd a word onto a draining server](edits-crowd-a-draining-server.md) | Fixed |
| [Health stopped naming a word while a server still had its higher cap](excused-word-loses-its-name-early.md) | Fixed |
| [One full disk among four servers keeps the other three moving listings](full-disk-starts-endless-moves.md) | Fixed |
| [The start of a drain puts a word above 1.3x while health is green](green-above-limit-at-a-drain.md) | Fixed |
| [Health is green with a word above 1.3x after a lost server is replaced](green-after-loss-above-limit.md) | Fixed |
| [Newly listed words passed for a load, which took the deletes' credit](listing-words-looks-like-a-load.md) | Fixed |
| [A word added to one server's listings went above 1.3x](lopsided-word-above-limit.md) | Fixed |
| [Deleting many near-copies could stall on small servers](near-copy-deletes-stall.md) | Fixed |
| [A recount left out the words of nested fields](nested-words-uncounted.md) | Fixed |
| [Listings of one group that share many rare words are refused on green](rare-words-of-one-group-refuse-writes.md) | Fixed |
| [On 25 to 50 servers, a returning server waits 10 to 15 s to join though every word is level](readmission-waits-for-filling-above-24-servers.md) | Fixed |
| [A listing whose id was once deleted skipped the two-choice rule](relisted-ids-skip-placement.md) | Fixed |
| [A replaced root gave high caps to a server that had just started](replaced-root-gives-caps.md) | Fixed |
| [A trending word was dropped from the steered list every minute](riser-is-dropped.md) | Fixed |
| [A small index beside a large one moves its listings without end](small-index-moves-without-end.md) | Fixed |
| [Writes waited for seconds when servers joined a tiny index](tiny-index-growth-holds-writes.md) | Fixed |
| [Edits crawl if their word can only just be levelled](uneven-edits-crawl.md) | Fixed |
| [A word that a redefinition makes is above 1.3x just after the switch](unlevel-after-a-redefinition.md) | Fixed |
| [Health stays yellow after a server was late, on a level cluster at rest](yellow-for-good-after-a-late-server.md) | Fixed |

## Tests

| Bug | Status |
|---|---|
| [The status page's test waited for a browser that did not exit](browser-does-not-exit.md) | Fixed |
| [Tests added up counts that were read while listings moved](counts-read-in-turn.md) | Fixed |
| [Large analysis on a real thread can break a simulated run](deep-analysis-races-the-simulator.md) | Fixed |
| [`bench` failed once `drift` had emptied its server](drift-sends-an-empty-bulk.md) | Fixed |
| [`verify` took any 404 for success, and never sent some kinds of request](gaps-in-verify.md) | Fixed |
| [Fault tests passed although a server never came back](green-hides-a-server-that-never-returns.md) | Fixed |
| [Tests had been loosened, or ran too few seeds](loosened-tests.md) | Fixed |
| [A test expected a word's name to go at the instant that its bulk ended](name-outlasts-the-bulk.md) | Fixed |
| [The simulator called a right total wrong](simulator-blames-a-later-map.md) | Fixed |

## Others

| Bug | Status |
|---|---|
| [The container files and the unit did not fit their platforms](container-files-miss-their-platforms.md) | Fixed, but never run there |
| [Four answers that differ from OpenSearch's, and stay](differences-that-stay.md) | Not a bug |
| [On full cores, writes are slower than in 0.3.0, and a busy listing's updates are refused](full-cores-refuse-a-busy-listings-updates.md) | Open |
| [A leader whose cores are full lets a busy id's writes back up](full-leader-backs-up-a-busy-id.md) | Open |
| [Routers that ran out of memory on 288 servers: not repeated on one machine](k19-overload-on-small-routers.md) | Not shown |
| [Growth on full cores stalls writes](k20-growth-stalls-writes.md) | Partly fixed |
| [The last of two members holds a search for over half a second](last-of-a-pair-holds-a-search.md) | Partly fixed |
| [With no leader, a line adds 4 s to the wait for a 503](line-doubles-the-wait-for-a-503.md) | Open |
| [Some moments of a repository's outage are refused](moments-among-scanned-writes.md) | Partly fixed |
| [A write got a 429 because its group's leader changed while it waited](new-leader-refuses-late-writes.md) | Partly fixed |
| [A large write at a stalled router is refused for its client's previous write](own-last-write-refuses-a-large-one.md) | Open |
| [Paging by score could end in a 404 before its `keep_alive`](point-in-time-outlives-its-counts.md) | Partly fixed |
| [Racing writes get 429s if each opens a TLS connection to a busy router](racing-puts-on-new-tls-connections.md) | Open |
| [Updates that race for one field get 429s](racing-updates-are-refused.md) | Partly fixed |
| [A group's last member answers no search if most coordinators restarted as the others died](survivor-waits-after-coordinators-restart.md) | Open |
| [Updates pass a feed's writes, which get 429s](updates-pass-a-feed.md) | Partly fixed |
| [With two copies, overlapping restarts can end a point in time](view-stays-with-a-replaced-member.md) | Partly fixed |
| [After a whole restart under load, most searches fail for a minute](whole-restart-under-load.md) | Open |
| [A power cut just after a failover stops writes for 10 s more](acknowledged-before-the-epoch-is-recorded.md) | Fixed |
| [The high-level client threw on an applied write](applied-write-throws.md) | Fixed |
| [OpenSearch's own mapping of a `search_as_you_type` field is refused](as-you-type-mapping-is-refused.md) | Fixed |
| [The audit log had a task end with a 200 as it started](audit-ends-task-at-its-start.md) | Fixed |
| [A task could never write to an index with n-grams](background-copies-always-fail.md) | Fixed |
| [`bench` used connections as the router closed them](bench-meets-closed-connections.md) | Fixed |
| [A bulk deleted a listing, and was refused when it put it back](bulk-is-refused-by-its-own-delete.md) | Fixed |
| [A bulk got 429s for ids that no other request wrote](bulk-refused-for-another-id.md) | Fixed |
| [A bulk that waited for a lost group held up updates in healthy ones](bulk-stalls-healthy-groups.md) | Fixed |
| [A router that once fell behind on a busy id refused all writes to it](busy-id-stays-in-429s.md) | Fixed |
| [One busy listing keeps a drain from ending](busy-id-stops-drain.md) | Fixed |
| [A listing with many updates held up every bulk that named it](busy-listing-stalls-a-feed.md) | Fixed |
| [A `_cleanup` or a delete failed a snapshot that was beginning](cleanup-fails-a-new-snapshot.md) | Fixed |
| [A closed index stayed closed after nearly all its listings were deleted](closed-index-never-reopens.md) | Fixed |
| [A completion with sub-fields refused weighted inputs](completion-with-sub-fields-refuses-weights.md) | Fixed |
| [A changed component broke the templates that use it](component-breaks-its-template.md) | Fixed |
| [A template was refused for naming a field or an analyzer of another layer](component-is-checked-alone.md) | Fixed |
| [A copy of a cluster talks to its original, and a server's map can fork](copy-talks-to-its-original.md) | Fixed |
| [An employer could not replace a listing whose click counter was busy](counter-starves-scoped-writes.md) | Fixed |
| [Covering a slow server takes requests of its own](covers-take-requests-of-their-own.md) | Fixed |
| [With a dead server and no memory for its covers, every search got a 429](covers-without-memory-refuse-every-search.md) | Fixed |
| [A router's wrong clock dated a new index](creation-time-is-not-outvoted.md) | Fixed |
| [A credentials file with a byte order mark named another user](credentials-with-a-byte-order-mark.md) | Fixed |
| [A cut link made a write's refresh name a healthy server](cut-link-fails-a-refresh.md) | Fixed |
| [A server that was cut off said that it was ready](cut-off-server-is-ready.md) | Fixed |
| [One broken reply from S3 failed a request](cut-s3-listing-is-not-retried.md) | Fixed |
| [A damaged round failed the moments of a later snapshot](damaged-round-fails-a-later-snapshot.md) | Fixed |
| [Edits and deletes freed no disk](dead-blobs-stay.md) | Fixed |
| [Deleting one index failed a whole snapshot](deleted-index-fails-the-whole-snapshot.md) | Fixed |
| [A deleted index left its folder until the next start](deleted-index-leaves-its-folder.md) | Fixed |
| [A load just after an index's deletion gave one server too few listings](deleted-index-skews-the-next-load.md) | Fixed |
| [Writes that outran the indexes made searches partial](deletes-make-searches-partial.md) | Fixed |
| [A deleted index's log was never closed](deletion-races-the-last-round.md) | Fixed |
| [A drain beside a dead machine was accepted, and never ended](drain-beside-a-dead-machine-never-ends.md) | Fixed |
| [A server that was drained while frozen joins again](drain-of-an-absent-server-is-forgotten.md) | Fixed |
| [The test of a drill waited for a green that lasts a few seconds](drill-test-races-the-red.md) | Fixed |
| [An earlier reindex stopped a later one](earlier-reindex-stops-a-later-one.md) | Fixed |
| [An outcome that changed nothing was not judged, and left no stamps](earlier-write-follows-a-404.md) | Fixed |
| [A change to an index during a failover gave writes a 500](elasticdump-restore-drops-listings.md) | Fixed |
| [An empty readonly folder fails the status of all snapshots](empty-readonly-folder-fails-status.md) | Fixed |
| [An export through an alias failed when the alias moved](export-leaves-its-index.md) | Fixed |
| [A facet of several indexes was refused if one lacked its field](facet-on-a-field-that-one-index-lacks.md) | Fixed |
| [The second page was a 404 if only the first asked for facets](facets-end-paging.md) | Fixed |
| [A user with a filter got a 403 from `load --same-feed` while it had no listings](filtered-user-cannot-start-with-same-feed.md) | Fixed |
| [A first load took words that could be level to 1.45x](first-load-excuses-words.md) | Fixed |
| [A first load stalls in groups of five](first-load-stalls-in-groups-of-five.md) | Fixed |
| [Stopping one side of a fork took the other side's leader](fork-step-leaves-no-leader.md) | Fixed |
| [`load` gives up when one of the routers in `--url` is frozen](frozen-router-in-url.md) | Fixed |
| [A large definition could not be restored or redefined](full-definition-cannot-be-restored.md) | Fixed |
| [Disks that filled during a load ended searches](full-disks-break-the-index.md) | Fixed |
| [A full server kept its handed-over copies through every new epoch](full-server-waits-anew-to-delete.md) | Fixed |
| [Green came and went while groups changed hands](green-comes-and-goes.md) | Fixed |
| [Health was green while a server was dead](green-with-a-dead-server.md) | Fixed |
| [A cluster that grew in trios gave each server a neighbour too many](growth-widens-trios.md) | Fixed |
| [With `--placement hash` a drain never ends](hash-placement-never-drains.md) | Fixed |
| [The high-level client cannot open a point in time](high-level-client-opens-no-pit.md) | Fixed |
| [Only counts went round cut links](hits-do-not-go-round-cut-links.md) | Fixed |
| [One id that is written hundreds of times a second times out](hot-id-collapses.md) | Fixed |
| [An idle router's write was refused for a request that had ended before it began](idle-router-gets-false-429.md) | Fixed |
| [opensearch-java cannot read `GET /_nodes/stats`](java-client-cannot-read-node-stats.md) | Fixed |
| [The official Java client threw on a finished redefinition's task](java-client-cannot-read-redefinition.md) | Fixed |
| [Cold small servers are slow](k21-cold-small-servers.md) | Fixed |
| [Writes to one busy id get 429s on starved cores](k22-busy-id-on-small-cores.md) | Fixed |
| [Starved servers were evicted, and new ones marked down](k23-starved-servers-are-evicted.md) | Fixed |
| [Smaller stalls](k26-smaller-stalls.md) | Fixed |
| [Drains and redefinitions gave up levelling, and went ahead above 1.3x](k34-levelling-is-given-up.md) | Fixed |
| [A failure on starved cores stalled a write for 9.5 s](k37-failure-on-starved-cores.md) | Fixed |
| [Cut links made searches partial though every group could answer](k41-cuts-hide-a-member.md) | Fixed |
| [Creating an index waited 30 s on full disks](k43-new-index-waits-on-a-full-disk.md) | Fixed |
| [A router never told the keepers a mark again](keepers-not-told-again.md) | Fixed |
| [Rewriting `snapshots.json` ended a restore](key-change-ends-a-restore.md) | Fixed |
| [A search's answer of over 128 MiB got a 503 that named healthy servers](large-answer-names-healthy-servers.md) | Fixed |
| [Many large pages at once came back short, and named healthy servers](large-pages-name-healthy-servers.md) | Fixed |
| [Large changes that cross stop the coordinators, and get a 500](largest-change-gets-a-500.md) | Fixed |
| [The last machine could declare no server lost](last-machine-takes-no-change.md) | Fixed |
| [Held-up increments stored a listing that a later delete by query matched](late-increments-pass-delete-by-query.md) | Fixed |
| [A moment that a late log had yet to reach got a 400](late-log-refuses-for-good.md) | Fixed |
| [A server that split a group late ended a scroll with a 404](late-split-ends-a-scroll.md) | Fixed |
| [Bulks got 429s for a later request that there had not been](later-request-falsely-seen.md) | Fixed |
| [After a leader's pause, the later of two edits was refused](later-write-is-refused-as-earlier.md) | Fixed |
| [`latest` refused a snapshot that no round had followed](latest-refuses-a-fresh-snapshot.md) | Fixed |
| [A leader that loses large packets evicts its sound followers](leader-without-large-packets.md) | Fixed |
| [After a start or in a load, leaders analysed whole groups to find a few listings](leaders-read-whole-groups-after-a-start.md) | Fixed |
| [A job that alone needs a license was left out as a notice](listing-with-a-license-is-a-notice.md) | Fixed |
| [A load took every server far past its memory limit](load-overruns-the-memory-limit.md) | Fixed |
| [`load` refused the definition that it had created the index from](load-refuses-its-own-word-list.md) | Fixed |
| [`latest` was refused for a log that was turned on after every server was replaced](log-turned-on-after-new-servers-refuses-latest.md) | Fixed |
| [A relay took its one frozen server for a general shortage of time](lone-frozen-server-looks-like-strain.md) | Fixed |
| [A healthy server whose rebuild took over five minutes lost its groups](long-rebuild-is-given-up.md) | Fixed |
| [The id of a large search's scroll did not fit in a URL](long-scroll-id-in-a-url.md) | Fixed |
| [A long Spring Data stream ended in a 413](long-stream-ends-in-413.md) | Fixed |
| [The count of listings dropped by a lost server's share](lost-server-lowers-listing-count.md) | Fixed |
| [A server that is added beside a low disk takes groups out of a zone](low-disk-costs-a-zone.md) | Fixed |
| [Loads at once refused each other](merges-of-meta-refuse-each-other.md) | Fixed |
| [An old router could not register a folder during an upgrade](mixed-cluster-refuses-a-new-folder.md) | Fixed |
| [A moment during a restore in place is refused for the whole snapshot](moment-during-a-restore-is-refused.md) | Fixed |
| [Many moments cannot be restored after faults](moments-refused-after-faults.md) | Fixed |
| [Health was green with a named word at 1.63x](named-word-on-green.md) | Fixed |
| [Some requests for a name outside a scope were not refused](names-outside-a-scope-get-no-403.md) | Fixed |
| [A nested facet or sort was refused if one of several indexes lacked the path](nested-facet-over-an-index-without-it.md) | Fixed |
| [A new `log_interval` lost moments](new-interval-loses-moments.md) | Fixed |
| [A listing that was created after its start ended a scroll with a 400](new-listing-breaks-a-scroll.md) | Fixed |
| [A router that had just started refused to open a point in time](new-router-refuses-a-point-in-time.md) | Fixed |
| [After a start on old disks, the newest disks are red too](newest-disks-stay-red.md) | Fixed |
| [A point in time's next page missed the counts that its first page left](next-page-loses-its-kept-counts.md) | Fixed |
| [One accepted listing made every export of its index fail](one-listing-stops-exports.md) | Fixed |
| [One server on a new disk makes a whole cluster pass for a copy](one-moved-server-makes-a-cluster-a-copy.md) | Fixed |
| [With two copies, one silent server can make searches partial for seconds](one-of-two-copies-makes-searches-partial.md) | Fixed |
| [One bulk item made 63 indexes of one name](one-write-makes-64-indexes.md) | Fixed |
| [An ordinary listing with an empty cell was taken for a row of means](ordinary-row-is-taken-for-a-mean.md) | Fixed |
| [Another user's finished scrolls ended a scroll within its five minutes](others-scrolls-end-a-scroll-in-its-grace.md) | Fixed |
| [Deletes during an outage left a word at 1.84x on green](outage-leaves-words-above-limit.md) | Fixed |
| [An outage was taken for lag, and every search got a 429](outage-refuses-every-search.md) | Fixed |
| [A server's overhead grew with servers](overhead-grows.md) | Fixed |
| [A snapshot that another overtook had no moments](overlapping-snapshots-leave-a-gap.md) | Fixed |
| [An overload's test judged the queue by one instant](overload-test-samples-one-instant.md) | Fixed |
| [Two false refusals of a restore that the simulator met](own-snapshot-passes-for-a-copys.md) | Fixed |
| [Health stayed yellow while a third of the listings could not be searched](paged-out-covers-leave-health-yellow.md) | Fixed |
| [Paging by score got a 404 although its weights were still kept](pages-end-without-cause.md) | Fixed |
| [Searches are held for half a second while groups have two copies](pairs-hold-searches-in-a-rebuild.md) | Fixed |
| [A paused node could still read a request](pause-returns-before-the-freeze.md) | Fixed |
| [A router that was paused dropped hits, and named healthy servers](paused-router-blames-healthy-servers.md) | Fixed |
| [Servers that were paused through a restore of the map kept one that differed from the coordinators'](paused-server-forks-its-map.md) | Fixed |
| [`pg_dump`'s SQL is loaded as one listing for each line](pg-dump-loads-its-sql.md) | Fixed |
| [A newly pinned word was above 1.3x on green](pin-is-green-above-limit.md) | Fixed |
| [`pin --from` took a byte order mark for part of the first word](pin-list-with-a-byte-order-mark.md) | Fixed |
| [The list of pins could not be pinned again, and `pin Nurse` pinned nothing](pins-not-restored.md) | Fixed |
| [`distance_type: plane` measured the arc](plane-distance-is-an-arc.md) | Fixed |
| [Preliminary searches added up to a false 413](preliminaries-are-charged-again.md) | Fixed |
| [A date mapping with print_format was refused](print-format-refused.md) | Fixed |
| [The Python client's `Document.init()` failed when its index existed](python-init-fails-on-existing-index.md) | Fixed |
| [A table with tabs and quoted text was refused for a bare time of day](quoted-tsv-with-a-time-is-refused.md) | Fixed |
| [Searches were told that too many were waiting while servers indexed their listings again](rebuild-is-called-an-overload.md) | Fixed |
| [`GET /_recovery` gave a 404 while any index was being deleted](recoveries-fail-on-a-deleted-index.md) | Fixed |
| [While one index was rebuilt, the others refused writes by query](refresh-waits-for-another-index.md) | Fixed |
| [A refused listing changes the mapping if a dynamic template maps its object](refused-listing-changes-the-mapping.md) | Fixed |
| [An update that was refused stopped a delete by query](refused-update-stops-delete-by-query.md) | Fixed |
| [A router's rehearsal had a lone client's search shed](rehearsal-sheds-a-lone-search.md) | Fixed |
| [The rule of bounds took a request for another in two places](reindex-ends-at-its-own-clients-write.md) | Fixed |
| [A relay with few frames waited for a frozen server, seconds after a slow spell](relay-stays-strained.md) | Fixed |
| [The release archive had broken links, and unpacked where the systemd unit does not look](release-archive.md) | Fixed |
| [A very slow bulk gives way to a delete that came before it](reload-gives-way-to-its-earlier-delete.md) | Fixed |
| [A router reminded servers of the other side of a fork](reminders-outlive-a-fork.md) | Fixed |
| [New servers passed for old disks once one had restarted](replaced-servers-pass-for-old-disks.md) | Fixed |
| [A restarted router stayed yellow for good](restarted-router-stays-yellow.md) | Fixed |
| [`load` gives up on a dead router while the one that is resting is well](resting-router-starves-load.md) | Fixed |
| [A restore under the name of the index's own alias failed](restore-under-its-alias-name.md) | Fixed |
| [A restored map lost the pins that were made after its backup](restored-map-loses-pins.md) | Fixed |
| [Bulks of updates with retries refused one another](retried-updates-get-429.md) | Fixed |
| [A lost server that returned under restored coordinators stood idle](returned-server-is-lost-again.md) | Fixed |
| [A returning server failed a redefinition for a listing that had been mended](returning-server-fails-a-redefinition.md) | Fixed |
| [A returning server lowered every cap](returning-server-lowers-every-cap.md) | Fixed |
| [After accept-rollback, an open scroll waited, and then went on in the new history](rollback-leaves-a-scroll-waiting.md) | Fixed |
| [A rolling restart ends a scroll that has deferred listings](rolling-restart-ends-a-scroll.md) | Fixed |
| [One cut link makes a router refuse a third of its writes](router-cut-from-a-leader.md) | Fixed |
| [A router's failover had a quiet index shipped again, and its moments refused](router-failover-rescans-a-quiet-index.md) | Fixed |
| [A router started with a key that is not its certificate's](router-starts-with-a-wrong-key.md) | Fixed |
| [An AWS variable in a node's environment stopped all backups to S3](s3-obeys-aws-variables.md) | Fixed |
| [`PUT _mapping` refused an unchanged field in another spelling](same-mapping-refused.md) | Fixed |
| [A scroll's small facet was refused under writes](scroll-facet-is-refused-under-writes.md) | Fixed |
| [A scroll under a feed sticks at the page that reaches its total](scroll-last-page-is-too-large.md) | Fixed |
| [A scroll's test compared the weights of two routers](scroll-test-compares-two-routers.md) | Fixed |
| [A few searches are refused at a tenth of the peak](searches-are-refused-far-below-the-peak.md) | Fixed |
| [Some searches failed above the peak, and not with a 429](searches-fail-above-the-peak.md) | Fixed |
| [A column that equalled the id stopped the feed's next file](second-id-column-stops-the-next-copy.md) | Fixed |
| [A failed write held back the same id in another index](setback-crosses-indexes.md) | Fixed |
| [Indexes that shared many aliases could not be restored](shared-aliases-refuse-a-restore.md) | Fixed |
| [One client's timeout turned other clients' writes into 500s](shared-part-shares-a-500.md) | Fixed |
| [Listings that had shrunk could fill a restoring router's heap](shrunk-listings-kill-a-restoring-router.md) | Fixed |
| [A router dropped its requests on SIGTERM](sigterm-drops-requests.md) | Fixed |
| [The placement simulator's leaders raced on one loop](simulated-leaders-share-a-loop.md) | Fixed |
| [With six neighbours, a sudden load evicted live servers](six-neighbours-see-too-little.md) | Fixed |
| [A slow clock gives a name to the newer of two indexes](slow-clock-gives-the-name-to-the-new-index.md) | Fixed |
| [A slow edit made every member refuse searches for an entry that had nothing to index](slow-edit-takes-back-an-empty-entry.md) | Fixed |
| [After a spell of slow pings, a relay waits for a frozen server](slow-pings-hide-a-frozen-server.md) | Fixed |
| [An overload of slow searches gave 503s and partial answers](slow-searches-overload-gives-503s.md) | Fixed |
| [A slow server was counted twice, and then set the credit](slow-server-counted-twice.md) | Fixed |
| [A server that turns slow is relieved late](slow-server-is-relieved-late.md) | Fixed |
| [Slow servers are covered more than they need be](slow-servers-are-covered-too-much.md) | Fixed |
| [A facet of 140 buckets was refused for having over 65,535](small-facet-refused.md) | Fixed |
| [A split during a load made searches partial](split-makes-searches-partial.md) | Fixed |
| [A round of splits filled disks that were just under 85%](splits-fill-low-disks.md) | Fixed |
| [Spring Data could not create, upsert or update by query](spring-cannot-create-or-upsert.md) | Fixed |
| [A change that was never sent blamed the coordinators](stale-change-blames-the-coordinators.md) | Fixed |
| [A second page over several indexes was rarely a 404](stale-note-ends-paging.md) | Fixed |
| [A stall in the router backdated a request, and its write was refused](stall-backdates-a-request.md) | Fixed |
| [An upload to a bucket that stopped reading hung for good](stalled-upload-hangs.md) | Fixed |
| [A client that read slowly but steadily was cut off](steady-reader-is-cut-off.md) | Fixed |
| [Some stored alias filters no longer parsed](stored-alias-filter-breaks.md) | Fixed |
| [A stored template refused every new index after the upgrade](stored-template-refuses-writes.md) | Fixed |
| [A server that kept freezing was never evicted](stuttering-server-is-never-evicted.md) | Fixed |
| [Slow bulks got 429s when their alias moved and the old index was deleted](swap-refuses-new-listings.md) | Fixed |
| [A change of synonyms was refused for an unrelated field](synonyms-are-refused-after-an-added-field.md) | Fixed |
| [The systemd unit forbade folder repositories](systemd-unit-forbids-backups.md) | Fixed |
| [The high-level client could not list tasks](task-list-is-refused.md) | Fixed |
| [A later layer did not always replace a template's field or setting](template-layer-does-not-replace.md) | Fixed |
| [A template's date format refused a feed's rows](template-with-a-date-format-refuses-a-feed.md) | Fixed |
| [A restore was refused for its pinned words](too-many-pins-refuse-a-restore.md) | Fixed |
| [A trending word stayed at 3x on a hollowed server](trending-word-piles-up.md) | Fixed |
| [Two bulks replaced a listing, and both were refused when they put it back](two-replacements-leave-a-listing-absent.md) | Fixed |
| [Two servers that restarted together left the cluster yellow for minutes](two-restarts-stay-yellow.md) | Fixed |
| [When two servers failed under a feed, a search with facets was a 503 and named none](unconfirmed-hits-refuse-the-search.md) | Fixed |
| [An idle cluster refused most of a bulk of uneven edits](uneven-edits-are-refused.md) | Fixed |
| [A stop during a fold made the next start take minutes](unfinished-fold-slows-a-start.md) | Fixed |
| [A server that nobody heard could evict both other members](unheard-server-evicts-both-others.md) | Fixed |
| [Under a unit's memory limit, a server's heap could grow past the whole limit](unit-limit-does-not-size-the-heap.md) | Fixed |
| [A test of unread responses raced its own cutoff](unread-response-test-races-its-cutoff.md) | Fixed |
| [A write by query got new listings refused that it did not match](unrelated-query-refuses-new-listings.md) | Fixed |
| [`up --secure` failed once the user `admin` was removed](up-needs-the-first-admin.md) | Fixed |
| [An `up` that failed with a mistyped size left a cluster that could not start](up-saves-failed-size.md) | Fixed |
| [`up` failed after three minutes because of a stuck word](up-waits-for-a-stuck-word.md) | Fixed |
| [An update starves beside another client's writes of its listing](update-starves-beside-a-feed.md) | Fixed |
| [`bin/try-upgrade` counted searches of a stopped router as failures](upgrade-failures-are-the-stopped-router.md) | Fixed |
| [`verify` stopped checking superseded writes after one lost reply](verify-excuses-after-a-lost-reply.md) | Fixed |
| [A fault just after a scroll or point in time opened could end it](view-is-lost-as-it-opens.md) | Fixed |
| [A server's work under writes grew with the cluster](work-under-writes-grows.md) | Fixed |
| [A write during a redefinition altered the new field](write-alters-a-redefined-field.md) | Fixed |
| [A write passed the `dynamic: strict` that its index was changing to](write-passes-a-new-strictness.md) | Fixed |
| [An XML element with attributes is text in one file and an object in the next](xml-field-changes-with-the-file.md) | Fixed |
