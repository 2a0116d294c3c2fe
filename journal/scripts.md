# Scripts

**Problem.** Boards that sell rank need formulas, and those that count clicks need edits in place. Both were a 400, and their users write Painless.

## What runs them

The options were weighed by what they can express. Only the last was built and timed.

| Option | Why not |
|---|---|
| Painless itself | It needs OpenSearch's server jar, and has loops and a wide door to the JDK. |
| lucene-expressions | It has only doubles, so `doc['n'].value / 2` and every overflow would differ. It has no strings, statements or assignment, so updates would need a second language. |
| ANTLR | It replaces only the lexer and the parser, about 450 lines, with a grammar and a tree walker of nearly that size. It adds a generator to the build, and its recursion has no bound of its own. |
| Bytecode, by the JDK's class-file API | Every server would load and warm a class for each new formula, and a fault in the generator is a way into the JVM. |
| **A tree of typed objects** | Chosen. Parameters are folded in. Nodes of known type compute without boxing, and the rest follow Painless's `def`. |

A plan carries the text, the parameters and the fields' kinds, and not the tree. So the layout stays as it is when the language grows.

## Skipping

`field_value_factor` is quick because it scores few matches, so a quick evaluator alone cannot come near it. Each node also runs on ranges, which gives the kernel's tiers a bound.
Any chance of failure (a missing value, a zero divisor, an overflow, a negative score) gives no bound, so a search fails whether or not the listing would have been a hit.
`_score * x` and `_score + x` become `x` with a boost mode, which lets the query skip by its own scores too.

CPU microseconds for the best 10 in one segment, where two thirds of the listings match. They are from one run on a busy machine.

| Formula | 2,000 listings | 60,000 |
|---|--:|--:|
| `field_value_factor`, `ln1p` | 34 | 919 |
| `_score * Math.log1p(bid)` | 36 | 927 |
| `field_value_factor`, plain | 28 | 916 |
| `_score * (1 + w * bid)` | 36 | 930 |
| A guarded optional field | 47 | 694 |
| A logarithm of one field over the age of another | 64 | 997 |
| Statements, with a keyword and a number | 60 | 2459 |
| A boost for each employer, from a map | 124 | 1199 |

## Wrong guesses

OpenSearch 3.5 corrected each of these: `Math.max` of two ints is a double; `?:` promotes its branches only if neither is a `def`; `n += 1.5` keeps a listing's int an int; a `scaled_float` is multiplied by its factor's reciprocal.

## Busy counters

An update is a read and a conditional write at the router, so N clients on one listing cost up to N tries each.

| Option | Why not |
|---|---|
| Retry at the router | Kept for what the leader cannot vouch for. With 16 clients and two routers it made 65 to 79 increments a second. |
| Combine one router's increments into one write | They would share a version and a date, and one client's hanging up would stop the others. Routers still conflict. |
| Chain each write on the last one that its router sent | A busy router always has a write under way, so another's read is always stale, and it starves. |
| Do the whole update at the leader | Checking, analysing and new fields would move to its loop. |
| **The leader runs the script again, if only numbers differ** | Chosen. The router's check and words still hold. The same load made 243 to 285 a second, and a bulk of 3,000 increments to one id took 0.74 s. |

Those are single runs of cold nodes that shared three cores with their client. One OpenSearch node without a replica made about 720 a second, and took 0.36 s.

To see `verify` catch a fault, two builds were spoiled: one leader stored the router's stale result, and one ran the script twice. They broke 85 of 86 and 75 of 77 checks of the counter. The real build broke none of 523, under five faults.
