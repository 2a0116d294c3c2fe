# `load` lost or misread rows, and exited 0

Status: fixed
Kind: lost data

Found by trying ed300521 on files of the kinds that job feeds have. The tests are in `ListingFileTest`, `InferenceTest`, `FeedsIT` and `LoadAndExportIT`.

| What showed | Cause | Fix |
|---|---|---|
| Five rows of a TSV became two | CSV's quoting was applied to every table | `DialectSurvey` stops at a cell whose lines could be rows, and `--no-quotes` reads them |
| Featured jobs were dropped | Only the longest list was looked at | `OtherLists` sees all that is passed over, in every reply, and `--rows` repeats |
| A page of jobs became one listing | It asked only if it knew every other key | It asks by the list's name, size or titles, whatever the other keys are |
| So did pages after an error or an empty one | Only the first object was judged | Later ones in the first 3 million characters can raise the doubt |
| `01067` was stored as `1067` | Every value of a number field was respelled | A code is sent as it is, and the cluster indexes its number |
| `jobTitle` went to `jobtitle` | Headings were lowered without a look at the index | The index's own names come first |
| A guessed type refused rows | Places were judged by shape, and objects by majority | Coordinates are checked, and a mixed field is left unindexed |
| One id matched its neighbours | `payload` began like `pay`, so it was a `double` | No `double` for an id, or past 2^53 |
| `08:00-16:00` became a zone | Any `-HH:MM` was an offset | After a space and a time without seconds, or west of every inhabited zone, it is text |
| `06:00:00-11:00` and `T08:00-12:00` still became zones | Each is a valid time with an offset, so no one value can tell | The field is text, with a note, unless another of its values can only have a zone. RFC 3339, midnight and what would be a shift of over 16 hours raise no doubt |
| `search` missed listings | It read the first index's plain fields | It reads all indexes, sub-fields and nested objects |

Turning quoting off for tabs was rejected, since spreadsheets and pandas quote their TSV. So was loading every list of a reply, which would make
listings of facets. Wrapping a mixed field's text as `{"name": ...}` would keep it searchable, but changes the source on a guess.
