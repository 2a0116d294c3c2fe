# A recount left out the words of nested fields

Status: fixed
Kind: balance

A tester of balance restarted one of three servers whose index had a `nested` field. The server then reported 36 listings for a city of which it
served 160, moves piled more onto it, and a green cluster refused every delete, again and again.

Writes are counted from their analysis, which includes nested objects. A recount, after a restart, a copy or a redefinition, reads the search index,
and `IndexTally` read only the listings' own fields. Nested objects are segments of their own.

`IndexTally` now follows each listing into its objects, at any depth, and counts a word once for the listing. The only other reader of all terms,
`TermCounts`, already did so.

`ShareCounterTest`'s listings have nested objects two deep, some of which repeat a word. Six of its eight tests failed before the fix.

It costs a recount the time to read those fields.
