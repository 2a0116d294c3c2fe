# Loading files

`load` has to choose a mapping for a file that nobody has described, and must not lose a row by
choosing wrongly.

## Survey the whole file, and pick only types that fit every value

The usual way is to sample the first rows and take the majority's type. The real listings argued
against both halves before any of it was built.

- `level` in the 2019 file is mostly digits, with `M3` among them. A majority vote makes it a number
  and refuses good rows. Now it stays text, and a note names the value and its line.
- `post_until` is empty in the first rows of that file, and is spelled `21-JUL-2026` in another.

The price is a second pass. The survey reads 40 to 60 MB/s on one thread (216 MB of CSV in about
5 s, 289 MB of JSON Lines in about 5 s, on a busy machine), far faster than a small cluster
indexes. It also means that a pipe cannot be loaded. In return, a cut gzip file, a stray quote or an
ambiguous date stops the load before anything is written.

Both passes over 60,000 real listings (`--dry-run`, on a busy machine) took 9.5 s as JSON Lines (417 MB) and 9.9 s as CSV. A profile gave
29% to dates, because each spelling that missed threw an exception. One pattern for ISO dates and a cache for the rest brought that to 7%, and
the times to 7.7 s and 9.0 s. With rows worked on by a second thread as well, a later pair of runs went from 10.8 s to 7.4 s, and from 13.3 s to 8.3 s.
What is left is mostly decoding and Jackson. Parsing on many threads was not built: three servers took 1,400 of these listings a second, and one pass
reads 16,000.

One wrong guess: whole numbers were always `long`. Loading the 2015 file and then the 2026 file
into one index showed the flaw, since later salaries have cents and the index ignores them. Fields
named like money are now `double`, and fractions going into a whole-number field get a note.

## Every row has an id before it is sent

A timeout leaves a bulk's outcome unknown. With ids made by the cluster, sending it again would double
listings, and not sending it would drop them. So `load` gives every row an id first.

The first rule was the row's position and a hash of its content. That survives a rerun, but not the next day's
feed: with one row gone, every later row had a new position and was stored again. The options were:

| Rule | Fails when |
|---|---|
| Content alone, with a counter for equal rows | A row is edited. Kept for files with no id field, and `load` [asks](bugs/load-doubles-an-edited-row.md) if a new row may be an edit. |
| A field named like an id, if it is unique in the file | It is unique today and not tomorrow, so the rule flips and everything doubles. |
| That field always, last row wins | It repeats: the 2026 file would lose 1,011 of 2,108 rows to a guess. |
| That field always, with `~2` on repeats (chosen) | Another feed uses the same numbers. So `load` [stops if any id has a different listing](bugs/k6-load-guesses-wrongly.md). |

With `--id-field`, ids repeat: 1,117 of the 2,558 rows of 2015 repeat a `job_id`. For the last row to
win under parallel requests, an id always takes the same lane, and its rows go in separate bulks,
one after another.

On an overloaded machine, the first summary said that 572 rows had "replaced a listing" in an empty
index. They were resent rows meeting their own first copy, and are now counted apart.

## Variants of real files

A generator rewrote samples in 182 ways, as spreadsheets and people do, and each was loaded into
OpenSearch and read back. No row was dropped without a message. Three things were wrong, and were
changed:

| Variant | Was |
|---|---|
| One misspelt GeoJSON `type` | The whole field silently became a plain object. |
| Coordinates as text | Every row was refused. |
| A unit beside each number | The field became text, with no note. |

A second run, of 170 variants of three small samples against a local cluster, found one silent misread: a row of units loaded as a listing, and made its columns text.
It is now reported. A column of `EUR 45000` or of full-width digits became text with no note, and now has one.

Left as they are: text is not Unicode-normalized, and an `id` of `1.0` keeps that spelling in its field, though the listing's id is `1`.

## Shapes that were misread

`{"total": 3, "jobs": [...]}` loaded as one listing, and a table without headings lost its first row, both with exit code 0.
Neither can always be told from a good file: a listing may hold an array of places, and `Nurse,Austin` may be headings. So `load`
goes on only with evidence (paging fields beside an array with a list's name; headings that differ in kind from their columns, or are
usual words), and otherwise stops and names the option that settles it. Refusing only when the first row has a number in it
would have been simpler, but misses every table of plain text.

## Values that were read as something else

Five small files [loaded wrongly with exit code 0](bugs/load-misreads-escapes-codes-and-dates.md). Each had a choice of rules.

| Question | Options | Chosen, and why |
|---|---|---|
| Is `5.10` a number? | Never with a last zero. Unless `5.1` is there too. By the name, and else by the lengths of the fractions. | The third. The first makes every price text. The second misses `5.9`, `5.10`, `5.11`, and needs a set of all values. A program pads all fractions or none, so mixed lengths with a last zero are codes, or were typed by hand. |
| Is `\n` a line break? | In every table with tabs. With tabs and `\N`. Never unasked. | With both signs, and a question with one. The first spoils `C:\new`. The signs may stand in the last row and escapes move the ends of cells, so a table is scanned once before it is parsed. |
| What is `15/03/2569`? | Convert it. Report each row. Keep the column as text. | Text. 1420 is a year in both Iran and Saudi Arabia, so converting is a guess, and reporting costs every row. One odd year in twenty is allowed, so that a typing error does not cost a column its type. |
| What is `EST` in July? | RFC 822's -05:00. New York's time. | New York's, as in a mapping's `z` pattern, so that the product has one table of names. A note shows the reading. |
| What is a notice? | An object at a list's end that shares no key. One with no id or title that is unlike its neighbours. | The second. Joined pages have notices in the middle, and a notice often has a `url` or a `date`, as listings do. |

## Ids that outlast types and releases

An id from content is a hash of the respelled row, so it changed with the mapping, and would change with each of the readings above.

| Option | Against it |
|---|---|
| Hash the row as it is written | Every id changes once, and again whenever the file is saved in another spelling. |
| Match rows with stored listings under any reading | A stored `null` may have been `NA` or `null`, so it [merges distinct rows](bugs/reload-doubles-after-a-type-changes.md). |
| One more former id for each release | A respelling, a hash and a read more for each row, for ever. |
| Freeze the respelling for ids, and record the types that it used (chosen) | The record needs the admin's credentials, and a user's `PUT _mapping` of `_meta` drops it. Then a reload asks, so nothing doubles unasked. |

The three files of real listings were loaded by `7b49efde` with picked ids and with `--content-ids`, and then again by this code. All 5,052 rows replaced their own listings both times.
