# A text cut inside an emoji could not be found

Status: fixed
Kind: wrong answer

Found by a tester of the libraries. `"Night nurse \ud83d"` was acknowledged, and no search for `nurse` found it. A delete by query for the keyword `Acme \ud83d`
deleted `Acme ?`. An `_mget` or `ids` query for such an id gave the listing with `?` in its place.

## Cause

Lucene's scanners drop their last buffer if it ends in a high surrogate. Java encodes a lone half as `?`, and Lucene as U+FFFD, so plans and terms disagreed.

## Fix

`Surrogates.mended` puts U+FFFD for each half in a listing's values, a query's texts, a facet's keys and a definition. Offsets stay, and so does the source.
Two keywords that differ only in which half they end in are thus the same keyword, as in OpenSearch.

The first fix missed scrolls and writes by query, which turn their search back into bytes, and so still deleted `Acme ?`. They write each half as an escape. So does the creation of an index, which had stored `?` in its definition.

Ids are not mended, or one would name another listing: a write already refused them, and a read or query finds nothing. A field's name with a half is a 400.
That is why the JSON parser does not do the mending.

## Test

`UnusualTextIT`.

## Cost

One more pass over each string. The search index is rebuilt once.
