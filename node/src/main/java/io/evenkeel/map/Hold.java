package io.evenkeel.map;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A repository's claim on the listings of a deleted index, which stay on the servers until its log
 * has their last writes. It is an entry of the map's registry. The version that deletes the index
 * makes it, and it ends with that log at the latest.
 *
 * @param version that of the deletion
 */
public record Hold(long indexId, String repository, long version, String indexName) {
  /** How the keys start under which the registry lists the jobs that ship a log. */
  public static final String LOG_JOBS = "job/LOG/";

  static final String KEYS = "held/";

  private static final int FROM_LEVEL = 16;

  public static List<Hold> in(ClusterMap map) {
    return in(map.registry());
  }

  private static List<Hold> in(Map<String, String> registry) {
    return registry.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(KEYS))
        .map(Hold::parse)
        .toList();
  }

  public static List<Hold> of(String repository, ClusterMap map) {
    return in(map).stream().filter(hold -> hold.repository.equals(repository)).toList();
  }

  /** Whether some repository holds the listings of that index. */
  public static boolean isOn(long indexId, ClusterMap map) {
    return in(map).stream().anyMatch(hold -> hold.indexId == indexId);
  }

  /** The registry for the version that follows a map, and deletes the indexes of those ids. */
  static Map<String, String> settled(
      Map<String, String> registry, ClusterMap before, List<Long> deleted) {
    if (before.featureLevel() < FROM_LEVEL
        || (deleted.isEmpty() && registry.equals(before.registry()))) {
      return registry;
    }
    var next = new TreeMap<>(registry);
    in(registry).stream()
        .filter(hold -> !registry.containsKey(LOG_JOBS + hold.repository + "/"))
        .forEach(hold -> next.remove(hold.key()));
    for (String key : registry.keySet()) {
      for (IndexInfo index : before.indexes()) {
        if (key.startsWith(LOG_JOBS) && deleted.contains(index.id())) {
          var hold =
              new Hold(
                  index.id(),
                  key.substring(LOG_JOBS.length(), key.length() - 1),
                  before.version() + 1,
                  index.name());
          next.put(hold.key(), hold.text());
        }
      }
    }
    return Collections.unmodifiableMap(next);
  }

  public Command release() {
    return new Command.SetEntry(key(), text(), null);
  }

  private String key() {
    return KEYS + indexId + "/" + repository;
  }

  private String text() {
    return version + " " + indexName;
  }

  private static Hold parse(Map.Entry<String, String> entry) {
    String[] key = entry.getKey().split("/", 3);
    String[] text = entry.getValue().split(" ", 2);
    return new Hold(Long.parseLong(key[1]), key[2], Long.parseLong(text[0]), text[1]);
  }
}
