# Orders that must not follow the groups

On 9 servers with 30,000 listings, a client added a word to the first 600 hits of a plain filter search. A minute later the word was at
3.08x in a green cluster. Ties went by the hash of the id, whose top bits also pick the group, so all 600 were in one group, and a move
cannot leave its group. Exports had the same order.

## Ties

| Option | Verdict |
|---|---|
| The id's text | Ids often carry an employer or a date, so ties would favour some of them. Comparing text is also dearer. |
| The low bits of the same hash | Independent enough, but only by a convention that a later change to the groups could break. |
| A second hash of the id's hash | Chosen (204799b). It needs no second pass over the id, and `Hashes.tieBreak` is the one place that has it. |

Of the first 600 of 30,000 ids, each of 12 groups now has what chance would give it. Deletes by query went by `_id`, and needed no change.

## Exports

The record store is in order of hash, and a cursor must stay small with 8,000 groups.

| Option | Verdict |
|---|---|
| A position for each group in the cursor | 64 KB of cursor. Rejected. |
| Ask every group for every page | 8,000 calls for 1,000 listings. Rejected. |
| Visit the groups in a shuffled order | A page would still come from one group. Rejected. |
| Rounds, each of which reads the same thin slice of every group | Chosen. The cursor is three numbers. |

The first group sets a round's width, so nobody needs to know the index's size. With 36 groups, no group has over 60 of any 600 listings
in a row; before, one had all 600. A page costs a call for each 8 listings or more, up to 16 at once, where it cost one call.
