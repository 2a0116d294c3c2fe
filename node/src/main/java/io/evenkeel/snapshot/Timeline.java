package io.evenkeel.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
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
import java.util.OptionalLong;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What users had defined at each time: indexes, which of them had each name, templates, pipelines
 * and pinned words, each under a key. At any moment the highest version of the map counts that some
 * server had by then. So the accounts of several servers can be added in any order, and one that
 * heard late changes nothing. The oldest changes are forgotten, up to a <em>horizon</em>. What
 * counted from then on is known. Not thread-safe.
 */
public final class Timeline {
  /** How the keys of templates and pipelines start, which are their paths. */
  public static final String PATHS = "/";

  /** The key of the pinned words. */
  public static final String PINS = "pins";

  private static final String INDEXES = "index/";

  /** The text of such a key is the key of the index that is open under that name. */
  private static final String NAMES = "name/";

  /** Its one revision has the version and time of the last change that was forgotten. */
  private static final String HORIZON = "horizon";

  /** The same among those of templates, pipelines and pinned words. */
  private static final String STATE_HORIZON = HORIZON + "/state";

  /** How the keys start that mark the revisions of one version and time as dated too late. */
  private static final String LATE = HORIZON + "/late/";

  private static final int MOST_PAST = 2_000;

  private static final int MOST_PAST_CHARS = 4 << 20;

  /** A key's text, or null once it is gone, in a version that a server first had at that time. */
  public record Revision(String key, long mapVersion, long millis, @Nullable String text) {
    public Revision withText(@Nullable String other) {
      return new Revision(key, mapVersion, millis, other);
    }

    public boolean isGlobal() {
      return isOfState() || isOfName();
    }

    private boolean isOfName() {
      return key.startsWith(NAMES);
    }

    private boolean isOfState() {
      return key.startsWith(PATHS) || key.equals(PINS);
    }

    /** The name whose holder it gives, if it is of that kind. */
    public Optional<String> indexName() {
      return isOfName() ? Optional.of(key.substring(NAMES.length())) : Optional.empty();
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

  /**
   * Adds whatever a newer map has changed. It takes the coordinators' date, but none that is before
   * an earlier change's. Nor one after now, or this server's writes could precede their mapping.
   *
   * @param date if there is none, the changes may have happened at any time before now
   */
  public void note(ClusterMap map, long nowMillis, Optional<Long> date) {
    long datedMillis = date.orElse(nowMillis);
    List<Revision> datedLater = all().stream().filter(each -> each.millis > datedMillis).toList();
    long millis =
        Math.min(
            nowMillis, datedLater.stream().mapToLong(Revision::millis).max().orElse(datedMillis));
    if (date.isEmpty() || datedLater.stream().anyMatch(this::isLate)) {
      add(new Revision(lateKey(map.version(), millis), map.version(), millis, null));
    }
    textsIn(map).forEach((key, text) -> add(new Revision(key, map.version(), millis, text)));
  }

  private Map<String, @Nullable String> textsIn(ClusterMap map) {
    var texts = new TreeMap<String, @Nullable String>();
    byKey.keySet().stream()
        .filter(key -> !key.startsWith(HORIZON))
        .forEach(key -> texts.put(key, null));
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
    return texts;
  }

  private static String lateKey(long mapVersion, long millis) {
    return LATE + mapVersion + "/" + millis;
  }

  /** Whether it is a new text that no server has dated but one which heard late. */
  private boolean isLate(Revision revision) {
    return !of(lateKey(revision.mapVersion, revision.millis)).isEmpty()
        && !Objects.equals(before(revision).map(Revision::text).orElse(null), revision.text);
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

  /** What to tell one who has heard up to that version: all, if it has missed what is forgotten. */
  public Stream<Revision> accountAfter(long version) {
    boolean whole = horizonVersion() > version;
    return all().stream().filter(each -> whole || each.mapVersion > version);
  }

  /**
   * Adds a server's account. Up to the later of the two horizons, only its owner is believed, since
   * the other may have missed the changes that are forgotten.
   */
  public void addAccount(List<Revision> account) {
    long ours = horizonVersion();
    long theirs = horizonVersionIn(account);
    if (theirs > ours) {
      byKey
          .values()
          .forEach(line -> line.headMap(theirs, true).values().removeIf(each -> !each.isOfName()));
    }
    account.stream()
        .filter(each -> theirs >= ours || each.mapVersion > ours || each.isOfName())
        .forEach(this::add);
  }

  /** From when a key's texts are known, if that of an earlier time has been forgotten. */
  public OptionalLong forgottenUntil(String key, long millis) {
    return of(key).stream()
        .limit(1)
        .filter(first -> first.millis > millis && first.mapVersion <= horizonVersion())
        .mapToLong(Revision::millis)
        .findAny();
  }

  /** The same, or if nobody knows whether its next text counted by then. */
  public OptionalLong unknownUntil(String key, long millis) {
    OptionalLong forgotten = forgottenUntil(key, millis);
    return forgotten.isPresent()
        ? forgotten
        : of(key).stream()
            .filter(each -> each.millis > millis)
            .limit(1)
            .filter(next -> next.text != null && isLate(next))
            .mapToLong(Revision::millis)
            .findAny();
  }

  /** From when every change of templates, pipelines and pinned words is known, or 0. */
  public long stateHorizonMillis() {
    return at(STATE_HORIZON, Long.MAX_VALUE).map(Revision::millis).orElse(0L);
  }

  /** The last time that only a late server has given to one of those, or 0. */
  public long lateStateMillis() {
    return all().stream()
        .filter(each -> each.isOfState() && isLate(each))
        .mapToLong(Revision::millis)
        .max()
        .orElse(0);
  }

  /** Those of the templates and pipelines that there were at that time. */
  public List<String> pathsAt(long millis) {
    return byKey.keySet().stream()
        .filter(key -> key.startsWith(PATHS) && at(key, millis).map(Revision::text).isPresent())
        .toList();
  }

  /** The one that counted at that time, if one is known. */
  public Optional<Revision> at(String key, long millis) {
    return of(key).reversed().stream().filter(each -> each.millis <= millis).findFirst();
  }

  /**
   * The index that was open under a name at that time, if one is known. A timeline may begin late,
   * as after an upgrade, so its first holder counts from its creation.
   */
  public Optional<IndexId> holderOf(String name, long millis) {
    Optional<Revision> then = at(NAMES + name, millis);
    return then.or(() -> of(NAMES + name).stream().findFirst())
        .map(Revision::text)
        .map(key -> key.split("/", 3))
        .map(parts -> new IndexId(name, Long.parseLong(parts[1]), Long.parseLong(parts[2])))
        .filter(holder -> then.isPresent() || holder.createdMillis() < millis);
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

  /**
   * Forgets the oldest changes while the past takes too much memory. The present texts always stay.
   * So do the last of a deleted index that has writes to ship, and all the holders of names, which
   * are two short rows for each index.
   */
  public void trim(ClusterMap map) {
    var changes = new ArrayDeque<>(all());
    changes.removeIf(each -> !isChange(each) || isUnshippedDeletion(each, map));
    long chars = changes.stream().mapToLong(this::replacedChars).sum();
    while (changes.size() > MOST_PAST || chars > MOST_PAST_CHARS) {
      Revision oldest = changes.removeFirst();
      chars -= replacedChars(oldest);
      forget(oldest);
    }
    for (String key : List.of(HORIZON, STATE_HORIZON)) {
      while (of(key).size() > 1) {
        of(key).removeFirst();
      }
    }
    Set<String> dates =
        all().stream()
            .filter(each -> !each.key.startsWith(HORIZON))
            .map(each -> lateKey(each.mapVersion, each.millis))
            .collect(Collectors.toSet());
    byKey.keySet().removeIf(key -> key.startsWith(LATE) && !dates.contains(key));
    byKey.values().removeIf(Map::isEmpty);
  }

  private boolean isChange(Revision revision) {
    return !revision.key.startsWith(HORIZON)
        && !revision.isOfName()
        && (revision.text == null || before(revision).isPresent());
  }

  private static boolean isUnshippedDeletion(Revision change, ClusterMap map) {
    return change.text == null
        && Hold.in(map).stream()
            .anyMatch(hold -> change.key.startsWith(INDEXES + hold.indexId() + "/"));
  }

  private void forget(Revision change) {
    Optional<Revision> replaced = before(change);
    // That of a server which heard late repeats the one before it.
    boolean repeats = Objects.equals(replaced.map(Revision::text).orElse(null), change.text);
    if (repeats || change.text == null) {
      of(change.key).remove(change);
    }
    if (!repeats && replaced.isPresent()) {
      of(change.key).remove(replaced.get());
      moveHorizon(HORIZON, change);
      if (change.isOfState()) {
        moveHorizon(STATE_HORIZON, change);
      }
    }
  }

  private void moveHorizon(String key, Revision to) {
    add(new Revision(key, to.mapVersion, to.millis, Long.toString(to.mapVersion)));
  }

  private int replacedChars(Revision change) {
    return before(change).map(Revision::chars).orElse(0);
  }

  private Optional<Revision> before(Revision revision) {
    return Optional.ofNullable(byKey.get(revision.key))
        .map(line -> line.lowerEntry(revision.mapVersion))
        .map(Map.Entry::getValue);
  }

  private long horizonVersion() {
    return horizonVersionIn(of(HORIZON));
  }

  private static long horizonVersionIn(SequencedCollection<Revision> revisions) {
    return revisions.stream()
        .filter(each -> each.key.equals(HORIZON))
        .mapToLong(Revision::mapVersion)
        .max()
        .orElse(0);
  }
}
