# Packed plans and best-first ranking

Every server answers every search, so the goal was 15 µs of a server. The kernel took 35 to 40, and a prototype for the everyday
shapes took about 0.27 of that. **The kernel now takes 0.51 to 0.63 of what it did, so the goal is missed.**
That includes the work on [columns](columns.md) and on the delta. [The kernel's page](../docs/kernel.md#cost) has the figures.

## One executor

The prototype ran flat plans in place, in a second kernel. We kept the one that binds clauses to a segment, and moved the
prototype's ideas into it. So `function_score`, collapse and nested queries gain too, and no second answer has to be kept equal.
It has a price: reading a plan is still 3% of a search, binding it is 9%, and a search allocates 3.6 kB where the prototype allocated only its reply.

The router packs each field's terms with their hashes, rarest first. Field names, sorts and facets are decoded once for equal bytes.

## Method

A base of 196,608 listings with 2% dead, and those again in a second segment, answered 50,000 everyday searches with three hits.
Settings took turns of 500 searches on one thread of one process, and two equal settings agreed within 0.3% of thread CPU.
Separate processes differed by 15%, because the machine's load average was 30 to 130. A checksum of every total, hit and score
was the same before and after, on the made-up text and on real text.

## What each change gains by itself

Each row is the finished kernel without that one thing.

| Without | Time |
|---|---|
| All best-first ranking of terms (the next four) | 1.22 |
| Block maxima, summed over terms, best words first | 1.11 |
| Splitting the matches of "any word" by which words they have | 1.11 |
| Impact order for short texts | 1.09 |
| Dropping a slot as soon as its weightier terms fall short | 1.02 |
| Fetching the lookups of eight plans together, not of one | 1.03 to 1.06 |
| Searching a long list for few candidates | 1.01 |
| Listing slots by vectors | 1.00 |

Packed plans, passes over whole sets and ids within rows were not measured alone. Reading a plan fell from 2.5 µs to about 0.7.

## What results pages send

These are µs on New York's job texts, with and without a radius. Each search counts its quickest of several rounds. The two kernels ran in separate processes.

| Words and | Radius, before | After | Anywhere, before | After |
|---|---|---|---|---|
| A decay by date | 20 | 12 | 281 | 46 |
| Decays by distance and date | 26 | 15 | 873 | 44 |
| A factor from the salary | 14 | 11 | 247 | 100 |
| Collapse by employer | 47 | 24 | 368 | 207 |
| `fuzziness: AUTO` | 2,961 | 123 | 8,686 | 885 |

Taking turns, a nested radius came to 0.49 of before, a tie breaker or `most_fields` to 0.66, and `cross_fields` to 0.95.
Two rare shapes got slower: `min_score` (1.14) and `bool_prefix` (1.04).

Most of a fuzzy word's cost was Lucene's automaton. A term's set of letters, its length and its first six letters now rule
out nearly all terms, and a bit-parallel edit distance judges the rest. With the letters alone, reading the spellings of those left took most of 2 ms.

## The roofline

On the busy machine a cache line from memory took 243 ns alone, 17 ns among many at random, and 7 to 12 ns in sequence.
The prototype's trace had about 900 lines a search, which is 6 to 11 µs. Run again at once, with its lines in the cache, a search took 0.55 of
its time. So nearly half is memory, and only fewer lines can cut that. No method is over 7% of the whole.

Spreading a list takes 1.1 ns a posting, and four other ways to write that loop were no more than a fifth better.

## What failed

- **Fetching postings and details ahead.** We expected a narrow search to be a chain of cache misses, and had all clauses name their lines first.
  It cost 2.5% more, and fetching a whole list ahead cost 1%. Probably many of those lines were never needed. Only lookups are still fetched ahead.
- **Sifting a list by vectors** for the words in use: 1.00.
- **Splitting by 60 words** was twice as slow as scoring every match. Many words are now added up from their postings, which takes 0.31 of before.
- **Splitting a sum by which field had each word** gave 0.80 on `cross_fields`, but 1.21 on words with a phrase.
- **Tuning.** The thresholds for "few" changed nothing between a third and three times their values.
- **Compiler options** for inlining, unrolling, safepoints and allocation were all within the noise.

## Warming up

Compiling the kernel takes about 6 s of CPU. With everything on one core, searches reached full speed 8 to 9 s after a rehearsal began, so with
a start of 4 s the goal of 10 s is missed there. Compiling vector loops after a twentieth of the usual calls doubled the searches rehearsed in 5 s,
and made the next 2.5 s a fifth cheaper. Neither replaying fewer made-up plans nor less recursive inlining changed the total measurably.
