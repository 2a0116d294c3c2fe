# What a feed means

Testers found seven XML feeds that `load` misread, most with exit code 0. The worst put a database's users and passwords into the index. In most, something was worked out from one day's file alone: which elements are listings, which element gets a name, and whether a field is text. So the next day's file could mean something else.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a decision last? | Nowhere. A file beside the feed. The mapping's `_meta`. | `_meta`. It goes with exports and redefinitions, and already held the types for ids. Only the admin can write it, so every rule must also be safe without it. |
| What is "the same feed"? | The file's name. A new option. Its content. | The content: XML's path, the keys of a JSON page, and for ids its unchanged rows, or else its fields. Names carry dates, and an option would be missing from today's scripts. |
| What is `dc:creator` called? | `creator` for the first to want it, with a record. Always `dc_creator`. | The second. With the first, two indexes of one feed can differ by the day on which each was made. An index that has only `creator` keeps it, which is also the upgrade step. |
| What is a new `<pay unit="hour"/>`? | An object, which later text joins as `pay.text`. No value, with `pay_unit` beside it. | The second. With the first, a range on `pay` works or not by the first day's file. Points, and the elements that RSS and Atom define as empty, stay objects. |
| A new field that is text in one row and has children in another | Each row by itself. The majority. Ask. | Ask for `--type`. The first makes a field that no type indexes, and under the second a search misses the minority. |
| Must XML that is not RSS or Atom name its rows? | Yes, which would delete the detection. Only with two readings. | The second, since a feed of `job` elements must load with no option. So the detection stays, and the record limits it to a feed's first file. |
| Does a recorded `--id-field` let rows replace listings? | Yes. Only with `--same-feed`. | The second. The likeness of two files is a guess, and no listing is replaced on one. |

## Wrong guesses

- The record was to replace the search that shows where stored ids came from. But release 0.3.0 and users who are not the admin leave none, and a like feed's record would double theirs. The search stays, for a file with no unchanged row.
- A feed was first known by its fields alone. A tester [broke that six ways](bugs/recorded-ids-go-to-the-wrong-feed.md) in minutes, since two employers' files have the same columns.
- Recording the rows of a search's reply changed the mapping of an index that was being moved from OpenSearch. Hits now record nothing.
- Asking about every inner list with titles refused items that list their contacts, with titles such as "Dr".
- The package was to shrink. It grew, since the old names, shapes and spellings must still be found in an index of 0.3.0.

## What is left

A notice that has every key of the listings [can still load as one](bugs/notice-with-every-key-loads.md).
Solr's `<str name="title">` loads by the general rule, as the lists `str` and `str_name`.

## Checked against 0.3.0

Twenty-six feeds were loaded by 0.3.0, and then twice by this code with the same command: RSS, RDF, Atom, both databases' exports, and those of the bugs above. Every id and field stayed. Only garbled signs and escaped CDATA changed, to the right text.

Each command then loaded XML into a new index of the same three servers, in turns, after one warm-up each. All shared four cores of a busy machine. No difference shows.

| Listings | 0.3.0 | Now |
|---|---|---|
| 100, of 188 kB | 2.9, 2.8, 2.5 s | 3.3, 2.6, 2.3 s |
| 20,000, of 38 MB | 19.9, 19.2, 19.4 s | 19.7, 20.4, 17.4 s |
