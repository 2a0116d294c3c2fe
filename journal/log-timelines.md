# Timelines in the shipped log

This is a design. It is not built.

A whole cluster that is put back from old disks uses map versions, index numbers, epochs and sequence numbers again. Its repository then holds two histories, and the log reads them as one. Four bugs come of that:

- [An undone deletion still ends the log](bugs/undeleted-index-has-a-dead-log.md).
- [Old listings overwrite shipped deletes and edits](bugs/old-disks-undo-shipped-deletes.md).
- [A new snapshot gets writes that were given up](bugs/fresh-snapshot-gets-given-up-writes.md).
- [An index younger than the disks loses its log](bugs/index-younger-than-the-disks-loses-its-log.md).

## Design

1. The map keeps a chain of timelines with random ids, and every start of the whole cluster adds one. Each group records its marks before its first write in a new timeline. Nothing has to notice the old disks: a plain restart branches at the end of its parent, and a return branches earlier.
2. Rounds and snapshots name their timeline. The repository keeps each timeline's parent, its start time and the marks at which it branched. Older files belong to the first.
3. A restore picks the timeline that was live at its moment. It replays each ancestor up to the branch, and then that one. A snapshot that is not on this path is refused.
4. `latest` stays on the abandoned timeline until the index takes a write in the new one, so that it rolls forward.
5. An index is this cluster's if their timelines have one root. Heirs are ordered by timeline, and then by number.

This would replace `Shipper.wentBack`, its scan, and the falling marks in `Stretch.goesOnFrom`. It changes the map, rounds and snapshots, so it needs a feature level.
