package io.evenkeel.map;

import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * When the coordinators logged the last change of a map's {@link Catalog}. It is an entry of the
 * registry, so a server that hears of the change late still knows its time. It is kept from the
 * first repository on, since a log that is turned on again reaches back.
 *
 * @param version that of the map which the change made
 * @param millis since 1970, by the clock that dates writes. It is never too early, and 0 if they
 *     did not know the time
 * @param steadySince the catalog did not change between this version and that one
 */
public record ChangeDate(long version, long millis, long steadySince) {
  public static final int LEVEL = 18;

  /** How the registry's keys of repositories start. */
  public static final String REPOSITORIES = "repository/";

  static final String ENTRY = "change-date";

  /** Asks a server for the time by which it would date a write now. */
  @Since(LEVEL)
  public record AskTime() implements NodeRequest<Time> {}

  @Since(LEVEL)
  public record Time(long millis) {}

  public static boolean hasRepository(ClusterMap map) {
    return map.registry().keySet().stream().anyMatch(key -> key.startsWith(REPOSITORIES));
  }

  /** Whether that map's next change is to be dated. */
  public static boolean isWantedIn(ClusterMap map) {
    return map.featureLevel() >= LEVEL && (map.registry().containsKey(ENTRY) || hasRepository(map));
  }

  /**
   * The date, if it is known and exactly one change lies between the earlier version and the map.
   */
  public static Optional<ChangeDate> ofOnlyChangeSince(long earlierVersion, ClusterMap map) {
    return in(map)
        .filter(date -> date.millis != 0)
        .filter(date -> date.steadySince <= earlierVersion && earlierVersion < date.version);
  }

  private static Optional<ChangeDate> in(ClusterMap map) {
    return Optional.ofNullable(map.registry().get(ENTRY))
        .map(text -> text.split(" ", 3))
        .map(
            parts ->
                new ChangeDate(
                    Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2])));
  }

  /** The registry for the version after the last map's, with that time for its change. */
  static Map<String, String> dating(long millis, ClusterMap last, Map<String, String> registry) {
    long steadySince = in(last).map(ChangeDate::version).orElse(last.version());
    var dated = new TreeMap<>(registry);
    dated.put(ENTRY, (last.version() + 1) + " " + millis + " " + steadySince);
    return Collections.unmodifiableMap(dated);
  }
}
