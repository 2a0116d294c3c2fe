# What the benchmark is made of

These are the searches of [`bench`](../docs/bench.md)'s full mix, and its listings. A test holds their checksum.

## Searches

| Part | Share of the full mix |
|---|---|
| Words | 62% all of one to four, and 14% any of them, in the title (boosted 3x) or the description. They come from the title, or mix rare and common words of the description. 14% have none. |
| Phrases of two to six words | 5% alone, 1% beside words, 3% in a `should` beside words, 1% either of two |
| Place | 69% within 5 to 204 km. Half of those have the seeker's own centre and distance. |
| Filters | 25% a date bound, mostly the seeker's own; 15% job type, 10% salary, 8% category or specialty, 4% remote, 3% a word not in the title, 1% employer |
| Lists of up to 50 ids | 2% saved, 2% left out |
| Facets | 32% category and job type, and with them 19% salary bands, 10% specialty (600 values), 3% city (2,000), 4% employer (20,000) |
| Order | 70% relevance, 26% newest, 2% salary, 2% a count only |
| Page | 10% the second to the tenth, 1% `search_after` |

## Listings

A listing is a pure function of the seed, its number and its revision: about 3.2 KB of JSON with 400 words.

| Trait | Model |
|---|---|
| Words | Zipf over 200,000. A quarter of a listing's own text comes from one of 200 occupations, and 40 stock phrases recur. |
| Copies | A third of the text is its employer's boilerplate. 15% of listings come in runs of 50 near-copies. |
| Places | 50 US cities and 1,950 towns around them, skewed. |
| Dates | 60 days, roughly in the order of loading. A quarter of edits re-post a listing. |
