# One reading of a source's keys

**The problem.** Seven pieces of code walked a source, and only two read a key as the mapping does. Testers found [a way past hidden fields](bugs/dotted-key-passes-hidden-field.md), [lost elements](bugs/scoped-update-drops-empty-elements.md) and [ranges that matched everything](bugs/dotted-bounds-match-every-value.md) in the gaps.

**The choice.** `SourceWalker` holds the rule. It gives the mapping an object's children with dotted keys gathered, and gives everything else each key's slot and path.

| Option | Why not |
|---|---|
| Refuse a dotted key below a range or completion, as OpenSearch does | Stored listings have them, and could not be edited. `_redefine` can also turn an object into a range. |
| Respell each source when it is written | A get would not return what was sent, and stored listings would still need the rule. |
| Gather only in new editions, by an analysis version | Existing indexes would keep the wrong answers until they were redefined. |
| Have the source filter use the walker's tree | It runs for every hit, and copies bytes with no tree. It takes only its paths from the walker, and `HidingTest` holds the two together. |

**Two values for one key.** `{"pay": {"gte": 1, "lte": 5}, "pay.lte": 9}` could be refused, but 0.3.0 stored such listings after an update by a dotted key. So dotted keys that clash with the plain object stay a second value, as they were, and the next update of that path leaves one.

**Updates.** The first plan took every dot in an update for a step. That would have had `{"indeed": 3}` delete `"indeed.com"` from an object that is not mapped. So only mapped paths are matched across spellings.
A script sees the stored keys, since it names them itself.

**Display.** Having `_source` include by path broke four of OpenSearch's recorded answers, where a pattern names a key as it is spelled. So inclusions keep to the spelling, and exclusions take both.

**The upgrade.** A search index of 0.3.0 may have the old reading, so its format rises and it is rebuilt. An analysis that travels with a write carries a stamp that 0.3.0 does not take for its own, nor the reverse.
Placement words are the same under both readings, since gathering moves no text to another field.

**Plain sources** pay one more pass over each object's keys, which replaces the search for a dot that each key had.
Checking a listing of 12 short values took 5.7 and 3.9 µs of CPU before, and 4.5 and 4.3 after, in alternating runs on a busy machine: too noisy to show a change. It allocated 10,745 to 10,969 bytes before, and 11,017 after.

**Tried on processes.** 0.3.0 stored flat ranges, completions and nested objects, and was upgraded machine by machine, with writes, updates and scripts through an old and a new router at each step. None was refused or missed, and afterwards all 60 had one range and one nested object.
