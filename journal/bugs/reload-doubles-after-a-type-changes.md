# A reload doubled a feed after a field's type had changed

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** A column went from `long` to `keyword`, or gained a type under `dynamic: false`. The same 50 rows then made 100 listings.

**Cause.** An id from content is a hash of the respelled row, and the respelling depends on the mapping.

**Fix.** Ids stay as they are. `FormerTypes` respells a sample of the rows under other types, and asks the index for those ids. Every row is then also looked for under the types that were found. That needs no stored record, so it covers feeds of earlier releases.
A hash of the row as written would double a file that is saved in another spelling. One that ignores all spelling would merge keywords such as `007` and `7`.

**Test.** Four cases of `RetypedFieldsIT` failed without it.

**Cost.** A load with ids from content into an existing index first reads a few hundred ids, or about 33,000 if it has ten or more typed fields. After a change, each row costs a read, and up to 160 bytes, for each mixture of types.

**Left.** The search is bounded. It covers any mixture of changes among 10 typed fields, three among 18, two among 44, and always one, or all at once; sparse fields lower those numbers. It misses a change if none of the field's sampled rows, up to 32, was loaded before. A column that fills a field of another name after the change gets new ids.
