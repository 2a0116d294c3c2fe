# A reload doubled a feed after a field's type had changed

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** A column went from `long` to `keyword`, or gained a type under `dynamic: false`. The same 50 rows then made 100 listings.

**Cause.** An id from content is a hash of the respelled row, and the respelling depends on the mapping.

**Failed attempt.** `load` respelled a sample of the rows under other types, and asked the index for those ids. A tester found five faults in that within 20 minutes:

- It merged distinct rows, such as one with the region `NA` and one with `null`, and so lost 20 of 80. A listing under a trial id does not prove a former type.
- Its sample ran a 256 MB heap out of memory on 900 sparse fields.
- It still doubled a feed whose date column began with 150 other values.
- It still doubled rows of a former `geo_point`.
- A reload of 200 columns took 39 s instead of 7 s.

Lost rows are worse than doubled ones, so it was taken out.

**Other ways.** A hash of the row as written would double a file that is saved in another spelling. One that ignores all spelling would merge keywords such as `007` and `7`.

**Fix.** The mapping's `_meta` records the types that first made ids, and rows are always hashed by those. A restore takes the record from its export. An index without one gains it at the next load.
If its types had changed by then, the rows look new, and `load` [asks](load-doubles-an-edited-row.md).

**Test.** `RetypedFieldsIT`. One of its cases guards against the attempt's loss.

**Cost.** A row without an id is respelled a third time.
