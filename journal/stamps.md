# Storing each id's dates, and headers for moves

## The problem

A write that was held up must not undo a later one. Leaders knew when ids had been written from tables in memory: dates by sequence number for two minutes,
the last 10,000 noops, and every id of the last 2 s. Each limit needed its own rule for what had been forgotten. For a delete by query no rule was
both safe and usable, so it [could remove a listing that a later update had found unchanged](bugs/by-query-forgets-later-noops.md).

A write by query also logged an entry in every group: 24,000 synced writes on 2,000 servers, even with no match.

## The clock

Stored dates need a clock that outlives a leader.

| Clock | Verdict |
|---|---|
| The wall clock | No other promise rests on it, and one step back would let a late write through. |
| Each member's highest reading so far | Dropped on paper. A member could jump past a leader that had lost time, and make its stamps look old. |
| The last entry's reading, and the time since it arrived | Chosen. It can only lose time, which makes stamps look recent and so refuses more. |

Two stamps were the plan, and a listing has six numbers.

- The router and its own clock's reading. Drift alone would otherwise make a bulk that is 6 s old refuse its own second write of an id.
- The epoch. A group that goes on from an old copy has that copy's clock, and a running delete by query must not take its new writes for old ones.
- The version's age at the last noop. A delete by query passes over a new id, and counts an old one with a new noop as a conflict.

## The rows

| Layout | Verdict |
|---|---|
| Stamps in the listing's row alone | A noop would write 3 KB on each copy. |
| A header row for every listing | Twice the keys in a load, and an upgrade that rewrites the whole store. Not built. |
| Stamps in the row, and a header once a move or a noop changes them | Chosen. |

A header's key follows its listing's, so a scan, a copy and the scrub need no second cursor. A read by id asks for the header first:
if a write comes between the two lookups, the header names another version and is ignored. A rescue folds headers into their listings, so the scrub compares listings and not rows.

Rows now start with their format. Older rows start with an even byte, so the tag is odd. An upgrade from formats 2 to 4 is one small write.

## Barriers

We had meant to keep no table at all. But an update's 404 has no row to stamp, and a refusal must not stop a delete by query.

| For refusals | Verdict |
|---|---|
| A row for each missing id | Refused requests would fill the disk. |
| One time for all missing ids | A feed of 404s would have every part of a load sent twice. |
| The refused ids of the last 2 s, in memory | Chosen. It forgets nothing that matters, since attempts expire in 2 s and a new leader declines all older ones. |

A write by query raises such a barrier for all ids. Its empty entry had also proved that the leader still led. A lease does not prove that: a successor can log a write while
the lease runs, and commit it later. So the followers answer a roll call, as in Raft's read index. That is four small messages for each group and no disk.
Every leader is still asked, because an earlier write in any group could become a match. The refresh and the search reach every server too.

## What it costs

One process applied 60,000 listings of 3 KB to a real store, in entries of 100. Figures are CPU for each listing in two runs, on four cores of a machine with a load average of 20 to 35.

| | ed300521 | With stamps and headers |
|---|---|---|
| Adding | 30, 39 µs | 33, 34 µs |
| Moving | 42, 42 µs | 24, 29 µs |
| Bytes written for a move | 6,331 | 248 |
| Editing one that has moved | 42, 48 µs | 52, 56 µs |
| Reading by id | 7.8, 10.5 µs | 9.5, 10.0 µs |
| Reading one that has moved | 8.5, 10.0 µs | 10.0, 14.0 µs |
| Reading a missing id | 0.5, 0.8 µs | 1.7, 1.8 µs |
| Bytes in a row besides the source, after 30 days | 27 | 63 |

A move still reads its listing, because the new owner's index needs it.

Two clusters of three servers then took turns on those cores, at a load average near 90. These are the servers' CPU, idling included: the median and range of eight short rounds.
The second is ece6720d, which has other changes too.

| | ed300521 | ece6720d |
|---|---|---|
| A listing in a bulk | 1.0 ms (0.6 to 1.3) | 1.2 ms (0.8 to 3.0) |
| A single write | 10.8 ms (9.5 to 13.9) | 10.8 ms (10.0 to 12.1) |
| A get | 0.34 ms (0.29 to 0.58) | 0.38 ms (0.34 to 0.46) |
| A single noop | 2.5 ms (2.3 to 3.0) | 3.2 ms (3.0 to 3.5) |

Only the noop differs by more than the noise. Two runs against the commit before also showed loads 10% and 14% dearer, though that commit differed from itself by 47%.
So we took 1,711 samples of a server's CPU in a load. The lookups of headers were 1.1% of them, and dates and barriers 0.1%. The loads have not been compared on a quiet machine.
