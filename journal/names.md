# One meaning for each name

**The problem.** A review by a reader who was new to the code found the layout clear and the vocabulary hard. About a hundred names were each used by two to five top-level classes,
"doubt" was said of disks, permits, maps, peers, counts and rounding, and there was no glossary.

| Option | For | Against |
|---|---|---|
| Leave it to the packages | No change | A search for `Tally` finds five classes, and a comment that names one is ambiguous. |
| Rename only those that the review named | A small change | The next reader trips on the others. |
| **Make every top-level name unique** | A name can be searched for | 115 classes change names. |

Where one of a pair was a message or a stored record, the other was usually renamed. A class's name is its tag only as a variant of a message or of a stored sealed type, and no stored tag changed.
Enums are stored by position. Nested classes keep their short names, since the outer name tells them apart. No test holds names unique.

| "Doubt" was said of | Now |
|---|---|
| A write that may or may not have been applied | *In doubt*, as is usual for transactions |
| A rescued copy that may lack writes | *Untrusted* |
| A peer, link or URL that may have failed | *Suspected*, as is usual for failure detectors |
| A request's permit while its client may have hung up | *Suspended* |
| A router's map after a silence | *Unconfirmed* |
| Words that have not been counted since a change | *Unchecked* |
| A point or number too near an edge for the quick test | *Borderline* |

By 0.3.0, eighteen names were shared again. Eleven were renamed, such as `CoalescedEdits` for the log's `Fold`, which is no fold of an index.
`Catalog`, `Frame`, `Hold`, `Layout`, `Packing`, `Ranges` and `Scope` still name two classes each. Fold, frame, cover, rehearsal and room are still the code's words, and [the glossary](../docs/glossary.md) gives the usual ones beside them.

**A trap.** `conf/jvm/server.options` names classes by pattern, and the JVM says nothing of a pattern that matches none. Three renamed classes would have gone back to the
optimizing compiler unnoticed. Search `conf/` after any rename.

## The rescue code

Reading damaged files was a sixth of `store`, and called from its middle. It is now `rescue`, which `store` does not use: `Rescue.openStore` passes in the step that fills a new store.
The price is that the keys, the rows' codecs and the helpers for RocksDB's files are public, since a rescue must know the whole layout. Only the members that it uses are.
Spares and holes stay in `store`, because a running group mends itself from them. The tests of rescues stay there too, since they build their stores from its internals.
