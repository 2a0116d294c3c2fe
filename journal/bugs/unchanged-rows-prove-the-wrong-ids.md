# `--same-feed` took its ids from the wrong field, and replaced or doubled listings

Status: fixed
Kind: lost data

**Found by** a tester of the [choice of ids](recorded-ids-go-to-the-wrong-feed.md), before its release. All had exit code 0.

| It showed as | Cause | Fix |
|---|---|---|
| A feed with `position` replaced one with `title`, since their numbers, country and type agreed. | A row was "unchanged" if the fields that both had were equal. | All of the row must be in the listing, or the other way round. Equal rows count first. |
| A row number that equalled `ref` in two rows of five gave the ids. | Other fields were tried only if no usual one had a proof. | All are tried, and the most proofs win. A tie between fields that differ stops the load. |
| One row without a `ref` made the feed take ids from content. | [The earlier fix](rows-without-ids-outvote-a-feeds-id.md) knew only usual names. | A row says nothing for content if it lacks any field that the record or the index shows to give ids. |
| A feed that gained a column `id` was doubled. | Only ids from content were checked against the index. | With no proof and no record, some listing must have its id from the field. |

A sample can still mislead, so each row is checked too. It replaces no listing whose own value in the id's field is another.

**Test.** `FeedRecordIT.aListingWithTheSameBoilerplateIsNoUnchangedRow`, `aRowNumberIsNotTakenForTheIdThatItSometimesEquals`, `aRowWithoutTheFeedsIdIsNoProofOfIdsFromContent` and `aLaterCopyTakesNoIdFieldThatNoListingHas`.

**Cost.** Every load that names no ids now looks up its sample under all fields, which is up to 3,100 ids in two reads. A new feed's first load into an index that has others is refused with `--same-feed`, unless one of them has ids from a field of the same name.
