# A normalizer removed a wildcard's stars, so a delete by query removed the wrong listing

Status: fixed
Kind: lost data

**Found by** comparing searches with OpenSearch 3.5.

**How it showed.** Under a normalizer that drops punctuation, `*care*` became the term `care`.

**Cause.** The whole pattern went through the normalizer.

**Fix.** `Wildcards` normalizes the text between operators, and escapes any operator that the normalizer makes. OpenSearch normalizes each piece
as a whole value, so `trim` makes `care*` of `care *`. Here a character that the normalizer keeps stands in for the operator meanwhile.

That alone made `*l'or*` miss "L'Oréal" under `elision`, and `*00123*` miss "00123" where leading zeros are dropped: 9 of 252 pairs of pattern and normalizer
lacked a listing that OpenSearch finds. So a pattern is also read without its outer stars, and with its operators as other words, and any reading may fit.
Now none lacks one, but for "Doctor", which OpenSearch finds by `*or*`.

**Tests.** `AnalysisAnswersTest` and `WildcardsTest`.

**Cost.** An automaton for each distinct reading, which is one under most normalizers and at most eight.
