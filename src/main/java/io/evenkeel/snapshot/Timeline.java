package io.evenkeel.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What users had defined at each time: indexes, which of them had each name, templates, pipelines
 * and pinned words, each under a key. At any moment the highest version of the map counts that some
 * server had by then. So the accounts of several servers can be added in any order, and one that
 * heard late changes nothing. Not thread-safe.
 */
public final class Timeline {
  /** How the keys of templates and pipelines start, which are their paths. */
  public static final String PATHS = "/";

  /** The key of the pinned words. */
  public static final String PINS = "pins";

  private static final String INDEXES = "index/";

  /** The text of such a key is the key of the index that is open under that name. */
  private static final String NAMES = "name/";

  /** Creating or deleting an index makes two. */
  private static final int MOST_PAST = 2_000;

  private static final int MOST_PAST_CHARS = 4 << 20;

  /** A key's text, or null once it is gone, in a version that a server first had at that time. */
  public record Revision(String key, long mapVersion, long millis, @Nullable String text) {
    public Revision withText(@Nullable String other) {
      return new Revision(key, mapVersion, millis, other);
    }

    public boolean isGlobal() {
      return !key.startsWith(INDEXES);
    }

    /** The name whose holder it gives, if it is of that kind. */
    public Optional<String> indexName() {
      return key.startsWith(NAMES) ? Optional.of(key.substring(NAMES.length())) : Optional.empty();
    }

    private int chars() {
      return text == null ? 0 : text.length();
    }
  }

  // Invariant: a key's times rise with its versions.
  private final Map<String, NavigableMap<Long, Revision>> byKey = new TreeMap<>();

  public static String keyOf(IndexId index) {
    return INDEXES + index.number() + "/" + index.createdMillis();
  }

  public static List<String> pinsIn(Revision ofPins) {
    return StrictJson.stored(Objects.requireNonNull(ofPins.text))
        .path(PINS)
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  /** False only if nothing was defined between those two maps. */
  public static boolean mayDiffer(ClusterMap one, ClusterMap other) {
    return !(one.indexes().equals(other.indexes())
        && one.lineage().equals(other.lineage())
        && one.registry().equals(other.registry())
        && one.pinnedWords().equals(other.pinnedWords()));
  }

  /** Adds whatever a newer map has changed. */
  public void note(ClusterMap map, long millis) {
    var texts = new TreeMap<String, @Nullable String>();
    byKey.keySet().forEach(key -> texts.put(key, null));
    for (IndexInfo index : map.indexes()) {
      String key = keyOf(IndexId.of(index));
      texts.put(key, index.definition());
      if (Schema.parse(index.definition()).restore() == null) {
        texts.put(NAMES + index.name(), key);
      }
    }
    map.registry().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(PATHS))
        .forEach(entry -> texts.put(entry.getKey(), entry.getValue()));
    ObjectNode pins = JsonNodeFactory.instance.objectNode();
    map.pinnedWords().forEach(pins.putArray(PINS)::add);
    texts.put(PINS, pins.toString());
    texts.forEach((key, text) -> add(new Revision(key, map.version(), millis, text)));
  }

  public void add(Revision next) {
    NavigableMap<Long, Revision> line = byKey.computeIfAbsent(next.key, _ -> new TreeMap<>());
    Optional<Revision> then = at(next.key, next.millis);
    if (then.isEmpty()
        || (then.get().mapVersion < next.mapVersion
            && !Objects.equals(then.get().text, next.text))) {
      line.headMap(next.mapVersion).values().removeIf(earlier -> earlier.millis > next.millis);
      line.put(next.mapVersion, next);
    }
  }

  /** The one that counted at that time, if one is known. */
  public Optional<Revision> at(String key, long millis) {
    return of(key).reversed().stream().filter(each -> each.millis <= millis).findFirst();
  }

  /** The index that was open under a name at that time, if one is known. */
  public Optional<IndexId> holderOf(String name, long millis) {
    return at(NAMES + name, millis)
        .map(Revision::text)
        .map(key -> key.split("/", 3))
        .map(parts -> new IndexId(name, Long.parseLong(parts[1]), Long.parseLong(parts[2])));
  }

  /** A key's revisions, the oldest first. */
  public SequencedCollection<Revision> of(String key) {
    return byKey.getOrDefault(key, Collections.emptyNavigableMap()).sequencedValues();
  }

  /** The oldest first. */
  public List<Revision> all() {
    return byKey.values().stream()
        .flatMap(line -> line.values().stream())
        .sorted(Comparator.comparingLong(Revision::mapVersion))
        .toList();
  }

  /** Drops the oldest while the past takes too much memory. The present texts always stay. */
  public void trim() {
    var past = new ArrayDeque<>(all());
    past.removeIf(each -> each.text != null && of(each.key).getLast().equals(each));
    long chars = past.stream().mapToLong(Revision::chars).sum();
    while (past.size() > MOST_PAST || chars > MOST_PAST_CHARS) {
      Revision oldest = past.removeFirst();
      chars -= oldest.chars();
      of(oldest.key).removeFirst();
    }
    byKey.values().removeIf(Map::isEmpty);
  }
}
