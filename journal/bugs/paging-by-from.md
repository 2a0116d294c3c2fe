# Pages by from, in order of score, can repeat or skip a listing

Status: an assumption
Kind: wrong answer

**Found by** the manual, which admits it.

**How it shows.** Writes to other listings change two words' weights between two pages, and unchanged listings swap places across the boundary.

**Why no fix is possible.** A request for `from: 10` is the same whether or not its client has seen the first page, and whenever it did. Only weights that never change would
serve every such client, and an index that starts empty would then rank for ever as if empty. OpenSearch does the same.

It is so for a sort by a field too, when a listing is added ahead of the page. `docs/guarantees.md` states it as an assumption.

**Test.** None, since no system could pass one.
