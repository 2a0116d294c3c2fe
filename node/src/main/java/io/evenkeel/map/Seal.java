package io.evenkeel.map;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first step of one request's deletion of some indexes. Leaders hold back writes to them while
 * it is in the registry, and the deletion is taken only while it is. So it is safe to lift at any
 * time. See journal/bugs/waiting-deletion-takes-later-writes.md.
 *
 * @param key its entry's, which is never used again
 */
public record Seal(String key, List<Long> indexIds) {
  public static final int LEVEL = 17;

  /** How long its router waits for the groups, which is as long as a write waits for a failover. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  /** How long a leader that has been asked about one holds writes back without having it. */
  public static final Duration NOTICE = Duration.ofMillis(500);

  static final String KEYS = "seal/";

  public static Seal of(long random, List<Long> indexIds) {
    return new Seal(KEYS + Long.toHexString(random), indexIds);
  }

  public static List<Seal> in(Map<String, String> registry) {
    return registry.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(KEYS))
        .map(
            entry ->
                new Seal(
                    entry.getKey(),
                    Stream.of(entry.getValue().split(",")).map(Long::valueOf).toList()))
        .toList();
  }

  /** The ids of the indexes that have one. */
  public static Set<Long> indexesIn(Map<String, String> registry) {
    return in(registry).stream()
        .flatMap(seal -> seal.indexIds.stream())
        .collect(Collectors.toSet());
  }

  public Command.SetEntry set() {
    return new Command.SetEntry(key, null, value());
  }

  public Command.SetEntry lift() {
    return new Command.SetEntry(key, value(), null);
  }

  private String value() {
    return indexIds.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
