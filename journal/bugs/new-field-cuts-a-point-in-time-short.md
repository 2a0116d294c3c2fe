# A new field made a point in time end early, or repeat listings

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** Another listing brought a new text field between two pages. A query on the default fields then gave 30 of 100 listings, with 200s. A sort by a field with `unmapped_type` began again from the top once that was mapped.

**Cause.** Each page was planned under the newest mapping. [The rule for scrolls](new-field-changes-a-running-query.md) had not been given to points in time.

**Fix.** A sort by a field that was unmapped at the start stays so. Once the mapping has changed, each search is also planned without the newer fields (`Schema.asOf`), and is a 404 if the two plans differ. Other searches of the point in time go on.
Planning every page without those fields was not chosen: `exists: salary` would silently drop a listing that was edited to a new field under `salary`.

**Test.** `PointsInTimeTest.aNewFieldEndsOnlyTheSearchesWhoseMeaningItChanges`.

**Cost.** Two more plans for each search after a change of mapping. A query on all fields ends at any new one, as a scroll's does.
