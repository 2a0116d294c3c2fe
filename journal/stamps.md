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
