# One feed's record of rows and names misread another, and one odd element changed all listings

Status: fixed
Kind: lost data

**Found by** a tester of the [feed's record](../what-a-feed-means.md), before its release. Nearly all had exit code 0.

| It showed as | Cause | Fix |
|---|---|---|
| A second feed's `<id>` lost its name to the attribute `id`, and its rows replaced others. Without a record, one new `<id>` renamed every attribute. | Two that wanted one name were settled by the record or by their order. | In an index with listings, `load` asks which is new. |
| A new `<location>` took the field that 0.3.0 had given `job:location`. An empty `company:city` got a file refused. | A plain element always won, and an empty one was a rival. | `load` asks which is new, and an empty element claims no name. |
| A feed one level deeper loaded as one listing. | A recorded path hid the rivals inside it. | A new rival inside it is asked about. |
| A first file of one job loaded its skills, and so did every later file. | A lone row with a title was taken for a wrapper of any rows in it. | It wraps only jobs, and a new rival that holds the recorded rows is asked about. |
| A second feed's `--rows` brought back what the first left out. | One flag for each path served all feeds. | A path records what it was chosen with. Two choices in one file are asked about. |
| A recorded `--rows` hid a new list in JSON. | The check of other lists was skipped. | Only lists that the user passed over are exempt. |
| One `<logo>` turned every `company_id` into `company.id`. | An element with only attributes maps no field of its own. | The record shows that it was plain, and `load` asks. |
| One `N/A` took the points from all jobs. | A mapped point was text if any element had text. | Each element is a point or text by itself. |
| `<en>` beside `<tr>` became markup. | One tag of HTML's among others made text. | Most of the tags must be HTML's, and `tr` counts only in a `table`. |

**Test.** `FeedRecordIT.anElementAndAnAttributeOfOneNameAreToldApartByTheUser`, `anotherFeedsRowsAreNotTakenOnTrust`, `neitherAnEmptyElementNorANewPlainOneTakesItAway`, `aNewListOfAPageIsNotPassedOver` and `oneOddElementChangesNoOtherListing`, and `XmlMeaningTest.aLanguageMayBeNamedLikeATag` and `aFileThatMayHaveOtherListingsOrNoneNeedsRows`.

**Cost.** Two feeds that disagree about one path need `--rows` each time.
