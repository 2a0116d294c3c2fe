# A normalizer removed a wildcard's stars, so a delete by query removed the wrong listing

Status: fixed
Kind: lost data

**Found by** comparing searches with OpenSearch 3.5.

**How it showed.** Under a normalizer that drops punctuation, `*care*` became the term `care`.

**Cause.** The whole pattern went through the normalizer.

**Fix.** `Wildcards` normalizes the text between operators, and escapes any operator that the normalizer makes. OpenSearch normalizes each piece
as a whole value, so `trim` makes `care*` of `care *`. Here a character that the normalizer keeps stands in for the operator meanwhile.

**Test.** `AnalysisAnswersTest`.

**Cost.** A piece after a leading `*` is never taken for a value's start. Under `elision`, `*l'or*` misses "L'Oréal", which OpenSearch finds.
