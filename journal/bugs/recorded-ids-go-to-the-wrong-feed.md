# A feed's recorded id field was lost, or went to another feed

Status: fixed
Kind: lost data

**Found by** a tester of the [feed's record](../what-a-feed-means.md), before its release.

**How it showed.** With `--same-feed` and exit code 0, a feed replaced the listings of another that had the same columns and other ids. A feed was doubled after its `--id-field` was corrected, after a `_redefine` with a `_meta`, and when a copy lacked optional fields. A recorded `--id-field` also no longer let the last row win.

**Cause.** A feed was known only by its set of fields, and each set kept its first answer.

**Fix.** `IdChoice` looks up a sample of the file's rows under each field that could be the id. An unchanged row proves which it is. Otherwise the record decides, which now keeps every answer and whether the user gave it. With two answers, or ids from content in an index that has none, `--same-feed` stops.

**Test.** `FeedRecordIT.twoFeedsWithTheSameFieldsAreToldApartByTheirRows`, `theLastRowStillWinsInAFeedWhoseIdWasNamed` and `aLostRecordDoublesNothing`.

**Cost.** One or two more reads in a load that names no ids, of up to 31 rows times 100 fields.
