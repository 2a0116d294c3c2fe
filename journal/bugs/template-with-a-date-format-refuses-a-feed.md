# A template's date format refused a feed's rows

Status: fixed
Kind: other

**Found by** a tester, before any release had it.

**How it showed.** A dynamic template gave dates the format `strict_date_optional_time||epoch_millis`. Every row of an RSS feed was refused.

**Cause.** Dates were sent as written to any field with a `format`.

**Fix.** They are respelled if the format reads no text but ISO 8601, and the file has no numbers in that field.

**Test.** `LoadUnderRulesIT.datesAreSpelledForAFormatThatTakesOnlyIso`.

**Cost.** None.
