package io.evenkeel.backup;

import io.evenkeel.backup.RestoreNote.Alias;
import io.evenkeel.backup.RestoreNote.Origin;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which indexes had an alias at the same time as one that is being restored, by any name that they
 * may have. Confined to one thread.
 */
final class Sharers {
  private record AtMoment(String alias, long deletedMillis) {}

  private final Map<String, List<String>> inSnapshot = new HashMap<>();
  private final Map<AtMoment, List<String>> atMoment = new HashMap<>();
  private final Map<String, String> newNames = new HashMap<>();

  /** Takes the notes of all of one restore's indexes, by their new names. */
  Sharers(Manifest manifest, Map<String, RestoreNote> notes) {
    for (Manifest.Index index : manifest.indexes()) {
      StrictJson.stored(index.definition())
          .path("aliases")
          .forEachEntry((alias, _) -> add(inSnapshot, alias, index.id().name()));
    }
    notes.forEach(
        (name, note) -> {
          Origin origin = note.origin();
          if (origin != null) {
            for (Alias alias : note.aliases()) {
              add(atMoment, new AtMoment(alias.storedName(), origin.deletedMillis()), name);
            }
          }
        });
  }

  private static <K> void add(Map<K, List<String>> holders, K key, String name) {
    holders.computeIfAbsent(key, _ -> new ArrayList<>()).add(name);
  }

  Set<String> of(RestoreNote note, Alias alias) {
    Origin origin = note.origin();
    if (origin == null) {
      return Set.copyOf(alias.sharers());
    }
    var key = new AtMoment(alias.storedName(), origin.deletedMillis());
    var all = new LinkedHashSet<>(atMoment.getOrDefault(key, List.of()));
    List<String> stored = inSnapshot.getOrDefault(alias.storedName(), List.of());
    if (stored.contains(note.index())) {
      for (String other : stored) {
        if (!other.equals(note.index())) {
          all.add(other);
          all.add(newNames.computeIfAbsent(other, origin.renaming()::apply));
        }
      }
    }
    return all;
  }
}
