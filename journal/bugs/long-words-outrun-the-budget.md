# Long words took memory and time that analysis did not count

Status: fixed
Kind: crash or hang

**Found by** the cases of `ListingLimitsIT`.

**How it showed.** Fifty `word_delimiter` filters ran a heap of 256 MiB out on one word of 20,000 characters. The `ngram` filter took seconds for such a word.

**Cause.** The first holds a copy of every attribute for each part. The second counts code points from the start of the word for each gram.

**Fix.** Both are charged by the word's length, before they see it.

**Test.** `LongWordsTest`.

**Cost.** `word_delimiter` takes about 260,000 characters in a listing beyond the first 255 of each word. A stored listing with more is indexed without some of that field.
