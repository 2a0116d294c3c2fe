package io.evenkeel.map;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one map went on from another, or the two have forked. Each leading coordinator
 * draws a token, and the map counts the changes of its {@link Catalog} under each: a version
 * vector, kept as an entry of the registry.
 *
 * <p>Invariant: forks are never merged, so a history is one line, and its last count stands for all
 * of it. That is why old tokens can be forgotten.
 */
public final class CatalogHistory {
  /** The feature level from which changes are counted. */
  public static final int LEVEL = 17;

  static final String ENTRY = "history";

  /** A map from before the oldest of these passes for a fork, which loses nothing. */
  private static final int TOKENS_KEPT = 1_024;

  /** Stands for all who led below {@link #LEVEL}. Its count is the date of their last change. */
  private static final long EARLIER_LEADERS = 0;

  private static final int RADIX = Character.MAX_RADIX;

  /** A place in a history: so many changes under that token. */
  public record Point(long token, long count) {
    private static Point parse(String text) {
      int colon = text.indexOf(':');
      return new Point(
          Long.parseUnsignedLong(text, 0, colon, RADIX),
          Long.parseLong(text, colon + 1, text.length(), RADIX));
    }

    private String text() {
      return Long.toUnsignedString(token, RADIX) + ":" + Long.toString(count, RADIX);
    }
  }

  private CatalogHistory() {}

  /** Whether the two are compared by their histories. If not, {@link Level16Merge} joins them. */
  static boolean judges(ClusterMap one, ClusterMap other) {
    return Math.max(one.featureLevel(), other.featureLevel()) >= LEVEL;
  }

  /** The map's last counted change, or null if it has none. It reads no earlier one. */
  public static @Nullable Point endOf(ClusterMap map) {
    String text = map.registry().get(ENTRY);
    return text == null ? null : Point.parse(text.substring(text.lastIndexOf(' ') + 1));
  }

  /** Whether the map has been through that point. Every map has been through a null. */
  public static boolean includes(ClusterMap map, @Nullable Point point) {
    return point == null || point.equals(endOf(map)) || includes(of(map), point);
  }

  private static boolean includes(List<Point> history, Point point) {
    return history.stream().anyMatch(own -> own.token == point.token && own.count >= point.count);
  }

  /** Whether the map and another's {@linkplain #of history} each have a change of their own. */
  public static boolean haveForked(ClusterMap map, List<Point> history) {
    Point end = endOf(map);
    return end != null && !includes(history, end) && !includes(map, history.getLast());
  }

  /** Whether each of the two has a change that the other lacks. */
  public static boolean haveForked(ClusterMap one, ClusterMap other) {
    return judges(one, other) && !descends(one, other) && !descends(other, one);
  }

  /** Whether the heir's catalog is the other's, or has gone on from it. */
  static boolean descends(ClusterMap heir, ClusterMap other) {
    Point end = of(other).getLast();
    return includes(heir, end)
        && (end.token != EARLIER_LEADERS || hasUncountedChangesOf(heir, other, end));
  }

  /** Dates alone prove less than counts do, and the earliest releases dated nothing. */
  private static boolean hasUncountedChangesOf(ClusterMap heir, ClusterMap other, Point end) {
    return (!end.equals(of(heir).getLast())
            || Catalog.of(heir).hasEntriesAndPinsOf(Catalog.of(other)))
        && (heir.lineage().pinnedAt() >= other.lineage().pinnedAt()
            || heir.pinnedWords().equals(other.pinnedWords()))
        && other.indexes().stream().allMatch(index -> hasHad(heir, index))
        && heir.indexes().stream().noneMatch(other.lineage()::deletes);
  }

  private static boolean hasHad(ClusterMap map, IndexInfo index) {
    IndexInfo own = map.index(index.id());
    if (own == null || own.createdMillis() != index.createdMillis()) {
      return map.lineage().deletes(index) || index.id() <= map.lineage().upgradedAt();
    }
    return own.equals(index) || own.mappingVersion() > index.mappingVersion();
  }

  /** The next map's registry, with one change more than the last map's under that token. */
  static Map<String, String> counting(long token, ClusterMap last, ClusterMap next) {
    var points = new ArrayList<>(of(last));
    long count =
        points.stream().filter(each -> each.token == token).mapToLong(Point::count).sum() + 1;
    points.removeIf(each -> each.token == token);
    points.add(new Point(token, count));
    TreeMap<String, String> registry = Catalog.of(next).entries();
    registry.put(ClusterMap.LEVEL_ENTRY, Integer.toString(next.featureLevel()));
    registry.put(
        ENTRY,
        points.stream()
            .skip(Math.max(0, points.size() - TOKENS_KEPT))
            .map(Point::text)
            .collect(Collectors.joining(" ")));
    return Collections.unmodifiableMap(registry);
  }

  /** The last count of each token, the newest last. */
  public static List<Point> of(ClusterMap map) {
    String text = map.registry().get(ENTRY);
    return text == null
        ? List.of(new Point(EARLIER_LEADERS, Level16Dates.Items.of(map).latest()))
        : Arrays.stream(text.split(" ")).map(Point::parse).toList();
  }
}
