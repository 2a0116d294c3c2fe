# XML feeds and workbooks

Boards exchange listings as XML and RSS, and employers send `.xlsx`. `load` refused all three. The aim was the result that the same listings give as CSV, in memory that does not grow with the file.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What parses XML? | The JDK's StAX. Woodstox. | Woodstox, of 1.8 MB. It reads joined documents, and has a hook for undeclared entities such as `&nbsp;`. The JDK's was not timed. |
| What reads a workbook? | fastexcel-reader. POI's event API. Woodstox over Commons Compress. | The third. fastexcel keeps all shared strings in a list, and in a workbook of listings they are nearly the whole file. POI would need our own store of strings too, and several more libraries. Neither was built. |
| Which element is a listing? | The first that repeats. Judge by the first megabytes. Outline the whole file. | The outline, for one more pass. In a feed of one job, what repeats is its places. An attribute or a clash of names may first appear in the last listing. |
| Where does an attribute of text go? | In an object with the text. Beside it. | Beside it. Otherwise `<pay currency="EUR">` in some listings and `<pay>` in others is a field that no type indexes. |
| Is a repeated element a list in every listing? | Yes. Only where it repeats. | The second, so that a row's id from content does not change when another row gains a tag. |
| What is a cell's number? | A JSON number. The text that the cell shows. Text that is known to have a decimal point. | The third. The first loses `01067` and `5.10`. The second rounds pay, and its points would settle a German `1,234` in a cell of text wrongly. |
| Declared entities | Expand them up to a limit. Refuse them. | Refused: one rule covers both bombs and reads of other files. |

## Wrong guesses

- Asking whenever a workbook had two sheets with cells refused one with a "Read me". A sheet of one column is now no rival to a table.
- A gzipped feed needed no limit, we thought, since it streams. But 300 kB of it took 7 s to be refused for another reason. It now has the workbook's limit, and takes 1.6 s.

## Measured

New York City's postings of 2019, repeated under new ids, each with its own description. `load --dry-run`, which makes both passes, with a heap of 64 MiB on two cores of a busy machine. One run each.

| Format | 100 listings | 50,000 listings | CPU for those | Their file |
|---|--:|--:|--:|--:|
| CSV | 1.5 s | 12.2 s | 17.9 s | 278 MB |
| JSON Lines | 1.4 s | 9.1 s | 13.6 s | 304 MB |
| XML, with CDATA | 1.0 s | 8.4 s | 12.5 s | 339 MB |
| RSS, with escapes | 1.1 s | 7.3 s | 11.7 s | 323 MB |
| `.xlsx`, with shared strings | 1.3 s | 9.7 s | 15.0 s | 26 MB |

Three servers on the same two cores took the 50,000 in 55 s from XML and 40 s from `.xlsx`. The 100 gave equal sources from CSV, XML, RSS and `.xlsx`. The workbooks were written by openpyxl and XlsxWriter. None from Excel or LibreOffice was tried.
