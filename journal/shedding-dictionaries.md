# What a dictionary may keep, and how it is deleted

## The problem

A tester found [400 of 8,000 e-mail addresses](bugs/deleted-contacts-stay-in-dictionaries.md) in the servers' files after their index was deleted. zstd's trainer copies whole stretches of its samples, and no dictionary was ever deleted.

## What to train on

Bytes for each of 500 of New York City's adverts that were not in the sample of 3.7 MB. One run each; the sizes do not vary.

| Trained on | 2015's, of 4,975 | 2026's, of 6,802 | Keeps |
|---|--:|--:|---|
| Nothing | 2,334 | 3,023 | |
| Whole listings, as in 0.3.0 | 979 | 1,359 | Anything |
| Runs of 8 bytes that 16 listings share, left in their order | 1,043 | 1,450 | Which shared passages one listing had, side by side |
| **The same, dealt out at random** | **1,109** | **1,580** | Only the passages |

We built the third first. By reasoning, it rebuilds a short private token from its two ends: in `contact123@...`, many listings have `ontact12`, and many have `23@priva`. Dealing the passages out breaks that link, and costs 13% to 16% more room than 0.3.0 in place of 7%.
The counts are exact, since a sketch's false positive would be a leak. Counting takes about 2 s for each training on a full machine, and a rebuilt index no longer borrows the last one's dictionary.

## How to delete one

Logs, unshipped entries, scrolls' old versions and spares can all need a dictionary after its index has gone, and an idle group never trims its log.

| Option | Verdict |
|---|---|
| Count the rows that need each dictionary | Ranges are deleted without being read, so the count cannot be kept. Stores of 0.3.0 have none. |
| Wait until no such row is left | It can wait for ever. |
| **Rewrite the rows that need it, and then delete it** | Chosen. One mechanism serves for a deleted index and for 0.3.0's dictionaries. |

Rows are encoded on several threads, and splits copy them as they are, so a row can arrive after the sweep has passed. We did not try to find every such path: the disk's one writer screens every batch instead.
A batch need not see the one just before it, so the sweep cannot compare and set. The screen notes what is written while a page is read, and those rows are left out. The test fails without either.

A dictionary's keys gain its index's id at their end, which 0.3.0 passes over. But 0.3.0 lets any index use any dictionary, so none is trained or shed below feature level 18.

## What it costs

- An upgraded server rewrites every compressed listing once. That was not timed on a large store.
- After the first deletion of an index in a run, each row that is written is decoded once more, without its source. That was not timed either.
- A deleted dictionary's 110 KB stay on the heap until the next start.
