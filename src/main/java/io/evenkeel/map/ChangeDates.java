package io.evenkeel.map;

import io.evenkeel.wire.Hashes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The version that last set or removed each entry of a map's registry and each pinned word, so that
 * two forks of a map can be merged item by item. The dates are themselves an entry: the horizon,
 * and then a hash of each item's key with its date.
 *
 * @param items the entries and the pins, by key
 * @param horizon the date of every absence that has none of its own. Only the latest removals do
 */
record ChangeDates(SortedMap<String, String> items, SortedMap<Long, Long> dates, long horizon) {
  static final String ENTRY = "change-dates";
  static final int FROM_LEVEL = 16;

  private static final String PINS = "pinned-word/";
  private static final int REMOVALS_KEPT = 256;
  private static final int RADIX = Character.MAX_RADIX;

  /** Of two changes of one date, as forks can make, a value outranks a removal. */
  private record Change(long date, String value) implements Comparable<Change> {
    @Override
    public int compareTo(Change other) {
      return date == other.date ? value.compareTo(other.value) : Long.compare(date, other.date);
    }
  }

  static boolean areIn(ClusterMap map) {
    return map.registry().containsKey(ENTRY);
  }

  static ChangeDates of(ClusterMap map) {
    var items = new TreeMap<>(map.registry());
    String[] numbers = Objects.requireNonNullElse(items.remove(ENTRY), "0").split(" ", -1);
    items.remove(ClusterMap.LEVEL_ENTRY);
    items.remove(DefinitionDates.ENTRY);
    map.pinnedWords().forEach(word -> items.put(PINS + word, ""));
    var dates = new TreeMap<Long, Long>();
    for (int i = 1; i < numbers.length; i += 2) {
      dates.put(Long.parseLong(numbers[i], RADIX), Long.parseLong(numbers[i + 1], RADIX));
    }
    return new ChangeDates(items, dates, Long.parseLong(numbers[0], RADIX));
  }

  /** Those of the next version. The first to have any dates everything. */
  static ChangeDates after(ClusterMap map, ClusterMap next) {
    ChangeDates before =
        areIn(map) ? of(map) : new ChangeDates(new TreeMap<>(), new TreeMap<>(), next.version());
    var after = new ChangeDates(of(next).items, before.dates, before.horizon);
    for (String key : before.keysWith(after)) {
      if (!Objects.equals(before.items.get(key), after.items.get(key))) {
        after.dates.put(Hashes.of(key), next.version());
      }
    }
    return after.trimmed();
  }

  /** Whether the other has no later change. */
  boolean covers(ChangeDates other) {
    return mergedWith(other).items.equals(items);
  }

  ChangeDates mergedWith(ChangeDates other) {
    var merged =
        new ChangeDates(new TreeMap<>(), new TreeMap<>(dates), Math.max(horizon, other.horizon));
    other.dates.forEach((hash, date) -> merged.dates.merge(hash, date, Math::max));
    for (String key : keysWith(other)) {
      ChangeDates later = lastChange(key).compareTo(other.lastChange(key)) >= 0 ? this : other;
      merged.items.compute(key, (_, _) -> later.items.get(key));
    }
    return merged.trimmed();
  }

  /** The registry with these entries and their dates. */
  Map<String, String> registry(int featureLevel) {
    var text = new StringBuilder(Long.toString(horizon, RADIX));
    dates.forEach(
        (hash, date) ->
            text.append(' ')
                .append(Long.toString(hash, RADIX))
                .append(' ')
                .append(Long.toString(date, RADIX)));
    var entries = new TreeMap<>(items);
    entries.keySet().removeIf(key -> key.startsWith(PINS));
    entries.put(ENTRY, text.toString());
    entries.put(ClusterMap.LEVEL_ENTRY, Integer.toString(featureLevel));
    return Collections.unmodifiableMap(entries);
  }

  List<String> pinnedWords() {
    return items.keySet().stream()
        .filter(key -> key.startsWith(PINS))
        .map(key -> key.substring(PINS.length()))
        .toList();
  }

  private Change lastChange(String key) {
    String value = items.get(key);
    return new Change(
        dates.getOrDefault(Hashes.of(key), horizon), value == null ? "" : "=" + value);
  }

  private Set<String> keysWith(ChangeDates other) {
    var keys = new TreeSet<>(items.keySet());
    keys.addAll(other.items.keySet());
    return keys;
  }

  private ChangeDates trimmed() {
    Set<Long> present = items.keySet().stream().map(Hashes::of).collect(Collectors.toSet());
    long raised =
        dates.entrySet().stream()
            .filter(each -> !present.contains(each.getKey()) && each.getValue() > horizon)
            .map(Map.Entry::getValue)
            .sorted(Comparator.reverseOrder())
            .skip(REMOVALS_KEPT)
            .findFirst()
            .orElse(horizon);
    var kept = new TreeMap<>(dates);
    kept.entrySet().removeIf(each -> !present.contains(each.getKey()) && each.getValue() <= raised);
    return new ChangeDates(items, kept, raised);
  }
}
