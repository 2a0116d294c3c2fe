package io.evenkeel.replication;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.LongStream;

/**
 * The fields that an update sets, by which its leader tells whether a later one is in its way.
 *
 * @param paths sorted hashes. That of a value is odd, and that of an object which is merged into is
 *     the even number below
 * @param plain whether the listing gets the update's values whatever it had. Only such an update
 *     supersedes, or is superseded
 */
public record Fields(long[] paths, boolean plain) {
  private static final long VALUE = 1;

  /** Those of changes that are merged into a listing. */
  public static Fields of(JsonNode changes) {
    LongStream.Builder paths = LongStream.builder();
    addPaths(changes, 0, paths);
    return new Fields(paths.build().sorted().toArray(), true);
  }

  private static void addPaths(JsonNode object, long parent, LongStream.Builder paths) {
    object.forEachEntry(
        (name, value) -> {
          long hash = Hashes.of(parent + "/" + name);
          paths.add(value.isObject() ? hash & ~VALUE : hash | VALUE);
          addPaths(value, hash, paths);
        });
  }

  /** All that any of these have. */
  public static Fields union(Collection<Fields> all) {
    return new Fields(
        all.stream().flatMapToLong(each -> Arrays.stream(each.paths)).sorted().distinct().toArray(),
        false);
  }

  public Fields notPlain() {
    return new Fields(paths, false);
  }

  /** Whether the order of the two updates can matter. Both may merge into one object. */
  public boolean overlap(Fields other) {
    return Arrays.stream(paths)
        .anyMatch(path -> other.has(path | VALUE) || other.has(path ^ VALUE));
  }

  public boolean includes(Fields other) {
    return Arrays.stream(other.paths).allMatch(this::has);
  }

  public long bytes() {
    return (long) Long.BYTES * paths.length;
  }

  private boolean has(long path) {
    return Arrays.binarySearch(paths, path) >= 0;
  }
}
