# Reading tables: dialects, cells and templates

Ten finds had one cause. `load` judged text where the file or the index stated the fact: a cell's type, a table's totals, a dynamic template. And three classes each decided a part of a table's dialect, so a dump had escapes and quotes at once.

## Dialects

| Question | Options | Chosen, and why |
|---|---|---|
| How many dialects? | CSV, PostgreSQL's and MySQL's. A separator, quotes and escapes. | The second. Neither database writes an escape that the other means otherwise, so they are one. Both can also enclose cells, which three names would not cover. |
| What parses a dump? | Commons CSV's formats for the two databases. A lexer of our own. Commons CSV with the escapes passed through it. | The third. The parser does not know `\v`, `\0` or `\Z`, gives `\\N` and `\N` alike, and ends a row at MySQL's bare carriage return. Now it only finds the cells, and one table reads the escapes. |
| Are a dump's quotes text? | Always. Never. Try both. | Try both, and ask on a tie. `COPY ... CSV` with tabs and `NULL '\N'` has a dump's signs and real quotes, and 0.3.0 read it rightly. |
| What is recorded? | The whole dialect. What was given or proved. What was given, and whether a file was a dump. | The third. Quoting is only CSV's default, and recording it would switch off the check for a quote that swallows tomorrow's rows. The second [garbled a later table](bugs/recorded-dialect-garbles-a-quoted-table.md). |

One scan of the lines looks for the signs. The parser tries a reading only if a cell of a dump starts with a quote, or if a table that is mostly even without quoting has a quote left open.

## Cells

A `Cell` is text with the workbook's type. POI's `DataFormatter` would render formats, but `load` wants only the digits that a format adds, and not its rounding or currency. It was not tried.

In CSV, `5.10` under a name that says nothing stays a number if all fractions have one length. Asking would stop every file with prices under a heading in another language. The source keeps `5.10`, no two of the file's values become one, and a note names it.

A first rule reported any row with one cell as a banner. A test had a listing of one number, so the cell must hold a word.

## Templates

| Option | Why not, or why |
|---|---|
| Leave matched fields to the first write | `load` would have to match them itself, and could not spell `12.50` or `31/01/2030` for a type that it does not know. |
| Share the matching class with the tools | Tools share no logic with the cluster, and a tool of another release would disagree with the router. |
| Ask the router | Chosen. The endpoint keeps no state, so it serves an index that does not exist yet. |

Fields that no template takes still get the type that all the file's values fit. The router judges by the first value alone, which would make pay a `long` if the first row's is whole.

## Earlier loads

A cell whose reading changed carries its former one. Ids from content hash that, so they do not change. A stated id keeps its former spelling where the index has the listing under it.

At first that needed only the id to be found. But 0.3.0 read `2026-0017` as `17`, which another feed may own. The next rule, that half of the texts be the same, let one employer's new jobs replace its old ones: a tester found that company and city were enough. Now most such rows must equal their listings in every field, or `load` stops. `LoadUnderRulesIT.anIdsFormerSpellingTakesNoOtherListingsPlace`.

## Measured

2,400 random tables of awkward values, written six ways and read with no option, gave these results. "Wrong" counts files with no reported row.

| Written as | 0.3.0: right, asks, reports rows, wrong | Now |
|---|---|---|
| CSV, with commas or semicolons | 800, 0, 0, 0 | The same |
| CSV with tabs | 334, 66, 0, 0 | The same |
| PostgreSQL's dump | 250, 148, 0, 2 | 318, 82, 0, 0 |
| MySQL's dump | 218, 148, 34, 0 | 332, 68, 0, 0 |
| Tabs, with neither quotes nor escapes | 248, 147, 1, 4 | The same |

The last four have a value such as `"27"` and no sign that quotes are text. Most such files are [asked about](bugs/unquoted-table-loses-its-quotes.md) since then.

Eight feeds were loaded by 0.3.0, and again by this build before and after the cluster's upgrade: workbooks and dumps with and without ids, and New York City's postings. Each kept its ids and its mapping. One dump with enclosed cells needed `--quotes` once.

Loading those postings as CSV into three servers takes as long as before. The builds ran in turn, on four cores of a busy machine.

| Listings | 0.3.0 | Now |
|---|---|---|
| 100 | 4.1, 3.0, 2.9 s | 3.4, 2.9, 2.9 s |
| 20,000, in 111 MB | 26.3, 22.4, 22.6 s | 25.6, 22.6, 25.2 s |
| The same with `--dry-run` | 5.8, 5.8, 6.7 s | 5.3, 6.2, 5.8 s |

The package did not shrink. The three dialect classes had 254 lines, and the two that replace them have about 350.
