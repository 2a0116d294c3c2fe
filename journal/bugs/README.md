# Bugs

One page for each bug: who found it, how it showed, its cause, its fix and the test that shows it. Those that users can still meet are also among the
[known issues](../../README.md#known-issues).

## Lost data

| Bug | Status |
|---|---|
| [Later writes are lost when every copy comes back from an older disk](all-copies-from-old-disks.md) | No fix is possible |
| [`declare-lost` takes a healthy server without a word](declare-lost-of-a-healthy-server.md) | Not shown |
| [A write that is delayed on its way can follow a newer one](late-write-follows-a-newer-one.md) | Partly fixed |
| [A reindex that was reported lost went on writing](lost-task-runs-on.md) | Partly fixed |
| [An older map made the servers erase every index that it lacked](old-map-erases-index.md) | Partly fixed |
| [One bad bit on each of three servers took every listing away](three-bad-bytes.md) | Partly fixed |
| [A cluster could not be recovered after every coordinator's disk was lost](all-coordinators-disks-lost.md) | Fixed |
| [An export could not be restored once its mapping had been tightened](backup-drops-listings.md) | Fixed |
| [A blank name deleted an index, and a null query every listing](blank-name-deletes-indexes.md) | Fixed |
| [`certify` overwrote another authority's certificate and key](certify-replaces-bought-certificate.md) | Fixed |
| [A server deleted its copy of a group before the new one was whole](copy-wipes-last-disk.md) | Fixed |
| [A delete through an alias went to the index that the alias had left](delete-through-switched-alias.md) | Fixed |
| [After `groups` was edited in `cluster.json`, exports lacked listings](export-trusts-settings-file.md) | Fixed |
| [One bad bit in an index file made a delete by query remove a good listing](flipped-index-bit-deletes-listing.md) | Fixed |
| [An old external version brought back a deleted listing, late or after a restore](forgotten-tombstones.md) | Fixed |
| [Health was green while groups lacked a zone](green-before-zones-are-whole.md) | Fixed |
| [Health was green without asking the servers](green-without-asking-servers.md) | Fixed |
| [`load` stored salaries as dates, or divided them by 1,000](load-misreads-numbers.md) | Fixed |
| [`load` merged or doubled rows through their ids](load-picks-wrong-ids.md) | Fixed |
| [`load` took a damaged gzip member for the end of the file](load-stops-at-damaged-gzip.md) | Fixed |
| [Moving from OpenSearch, or an export, changed listings](moving-changes-listings.md) | Fixed |
| [A large export from 0.1.0, or from a smaller cluster, could not be restored](old-export-does-not-restore.md) | Fixed |
| [A server deleted the last copy of its groups](only-copies-deleted.md) | Fixed |
| [A write that got a 500 was applied after a later noop, 404 or write by query](outcomes-before-unknown-writes.md) | Fixed |
| [Two exports to one file destroyed it](overlapping-exports.md) | Fixed |
| [A power cut after a command's success left empty certificates, or no export](power-cut-after-success.md) | Fixed |
| [Query strings and `multi_match` found other listings than OpenSearch's](query-string-differences.md) | Fixed |
| [A group started again empty, though a server had its listings](replaced-member-not-asked.md) | Fixed |
| [Parts of a request were dropped or garbled without a word](requests-read-in-part.md) | Fixed |
| [A restore left a shared alias on one index, opened it too early, and could not be run again](restore-mishandles-aliases.md) | Fixed |
| [A restore after a wrong delete brought nothing back, with exit 0](restore-skips-deleted.md) | Fixed |
| [`load` replaced another feed's listings](second-feed-overwrites.md) | Fixed |
| [Two clusters made from the same settings took each other's disks](second-new-cluster.md) | Fixed |
| [A second run of a server's name brought deleted listings back](second-run-of-a-name.md) | Fixed |
| [A router that was frozen for under half a second brought deleted listings back](short-freeze-revives-deleted.md) | Fixed |
| [A suspended machine could answer on an ended lease](suspended-machine.md) | Fixed |
| [A router that could not confirm its map denied indexes, and used the one that an alias had left](unconfirmed-map.md) | Fixed |
| [A write was applied after its client had hung up and deleted the listing](write-outlives-its-client.md) | Fixed |
| [A write followed an index, and not the name that its client gave](writer-forgets-the-alias.md) | Fixed |

## Wrong answers

| Bug | Status |
|---|---|
| [Collapsing joins the value -2^63 with the listings that have none](collapse-on-the-least-long.md) | Open |
| [Damage to a mapped index file can give wrong hits until the next checksum round](damaged-mapped-page.md) | No fix is possible |
| [Small differences from OpenSearch in the document API](document-api-small-differences.md) | Partly fixed |
| [A facet can count an older version after a get has shown the newer](facets-trail-an-unacknowledged-edit.md) | Open |
| [Pages by from, in order of score, can repeat or skip a listing](paging-by-from.md) | No fix is possible |
| [Paging by a very large long skipped listings or never ended](cursor-near-the-largest-long.md) | Fixed |
| [Six small wrong answers about aliases and definitions](definition-wrong-answers.md) | Fixed |
| [`drain --wait` said that a full server held nothing, and never ended for a dead one](drain-wait.md) | Fixed |
| [Facets showed an older version than the hits, and than the client's own edit](facets-show-older-versions.md) | Fixed |
| [Health was green when every group had lost its third copy](green-with-two-copies.md) | Fixed |
| [A text cut inside an emoji could not be found](half-emoji-hides-listing.md) | Fixed |
| [`load` reported success although servers had not confirmed its refresh](load-ignores-its-refresh.md) | Fixed |
| [After a group went on from an older disk, a third of its listings were in no search](orphans-after-rollback.md) | Fixed |
| [One index's outage made another's searches partial](outage-of-another-index.md) | Fixed |
| [Scrolls and search_after skipped or repeated unchanged listings](pages-lose-their-weights.md) | Fixed |
| [A range facet from 1e19 counted the largest long](range-facet-beyond-the-longs.md) | Fixed |
| [A dead server changed scores, pages and min_score totals](scores-change-when-a-server-dies.md) | Fixed |
| [A search that met an index's deletion stalled, and failed if it then met a second](search-fails-at-alias-switch.md) | Fixed |
| [Searches of several indexes were refused as mapped differently when they were not](several-indexes-falsely-refused.md) | Fixed |
| [A terms facet gave low counts with an error bound of 0](terms-error-bound-zero.md) | Fixed |
| [`declare-lost` of a coordinator succeeded although no coordinator ran](unheard-declaration.md) | Fixed |

## Security

| Bug | Status |
|---|---|
| [A listing's keyword could forge lines in servers' logs](forged-log-lines.md) | Fixed |
| [The routers' HTTPS key was enough to join the cluster](https-key-joins-cluster.md) | Fixed |
| [The write role could cancel the admin's redefinition](writer-cancels-redefinition.md) | Fixed |

## Crashes and hangs

| Bug | Status |
|---|---|
| [A server does not start when the temporary folder is mounted noexec](noexec-temporary-folder.md) | Open |
| [Deleting many listings that are slow to analyse held up other indexes' writes](slow-listings-hold-other-writes.md) | Partly fixed |
| [One listing, definition or query could end a process through analysis](unbounded-analysis.md) | Partly fixed |
| [Small bulks of updates ran a router out of heap](bulk-updates-kill-router.md) | Fixed |
| [A store with an unreadable sector, or on its own mount point, was never repaired](damage-never-repaired.md) | Fixed |
| [Optional fields ran servers out of heap](deltas-weighed-too-light.md) | Fixed |
| [A server that started on a full disk exited](full-disk.md) | Fixed |
| [A rebuild of many indexes with large listings ran a server out of heap](indexes-analyse-large-listings-at-once.md) | Fixed |
| [The keys of refused searches filled a router's heap](long-keys-fill-heap.md) | Fixed |
| [A search waited 30 s for replies that were lost with a connection](lost-replies-hang-search.md) | Fixed |
| [One bad bit in the header of map.log kept a coordinator from starting](map-log-header-damage.md) | Fixed |
| [A bulk waited for silent coordinators once for each listing with a new field](new-field-bulk-hangs.md) | Fixed |
| [Old definitions filled the heap](old-definitions-fill-heap.md) | Fixed |
| [One cut link made a green cluster refuse writes](one-cut-link-refuses-writes.md) | Fixed |
| [One search could run every server out of heap](one-search-kills-servers.md) | Fixed |
| [A router that could not reach the first server ranked nothing](router-cut-off-from-the-root.md) | Fixed |
| [Listings that shared many values stopped every index's writes](shared-values-stop-writes.md) | Fixed |
| [A slow redefinition stopped new indexes from answering, while green](slow-redefine-blocks-new-indexes.md) | Fixed |
| [Deletes and moves of large listings ran servers out of heap](small-entries-read-large-listings.md) | Fixed |
| [A million equally common words ran servers out of heap](steered-list-fills-the-heap.md) | Fixed |
| [A word at its limit held up writes for ever, or stayed above it unnamed](stuck-words.md) | Fixed |
| [Listings with unique links ran servers out of heap](unique-keywords-fill-the-heap.md) | Fixed |
| [Many distinct words ran servers out of heap, at every start too](word-counts-fill-the-heap.md) | Fixed |

## Balance

| Bug | Status |
|---|---|
| [After a server's return, words stood above 1.3x for seconds, or rose past it again](slow-levelling-after-a-return.md) | Partly fixed |
| [A word that a redefinition makes is above 1.3x just after the switch](unlevel-after-a-redefinition.md) | Partly fixed |
| [A word can be above 1.3x at the instant of a server's return](unlevel-at-a-return.md) | No fix is possible |
| [A recount left out the words of nested fields](nested-words-uncounted.md) | Fixed |
| [A listing whose id was once deleted skipped the two-choice rule](relisted-ids-skip-placement.md) | Fixed |

## Tests

| Bug | Status |
|---|---|
| [`verify` took any 404 for success, and never sent some kinds of request](gaps-in-verify.md) | Fixed |
| [Four tests had been loosened, or ran too few seeds](loosened-tests.md) | Fixed |

## Others

| Bug | Status |
|---|---|
| [Four answers that differ from OpenSearch's, and stay](differences-that-stay.md) | Not a bug |
| [Paging by score gets a 404 although its weights are still kept](pages-end-without-cause.md) | Open |
| [A date mapping with print_format is refused](print-format-refused.md) | Open |
| [The Python client's `Document.init()` fails when its index exists](python-init-fails-on-existing-index.md) | Open |
| [The list of pins could not be pinned again, and `pin Nurse` pinned nothing](pins-not-restored.md) | Fixed |
| [The release archive had broken links, and unpacked where the systemd unit does not look](release-archive.md) | Fixed |
| [A router started with a key that is not its certificate's](router-starts-with-a-wrong-key.md) | Fixed |
| [An `up` that failed with a mistyped size left a cluster that could not start](up-saves-failed-size.md) | Fixed |
