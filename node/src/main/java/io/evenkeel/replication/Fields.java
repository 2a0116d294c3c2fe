package io.evenkeel.replication;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that an update sets, by which its leader tells whether a later one is in its way.
 *
 * @param paths sorted hashes. That of a value is odd, and that of an object which is merged into is
 *     the even number below
 * @param plain whether the listing gets the update's values whatever it had. Only such an update
 *     supersedes, or is superseded
 * @param family updates that share one, other than 0, leave the same listing in any order
 */
public record Fields(long[] paths, boolean plain, Upsert upsert, long family) {
  /** What the update would create if there were no listing. */
  public enum Upsert {
    NOTHING,
    /** Just those fields, with the same values. */
    THE_SAME,
    ANOTHER
  }

  private static final long VALUE = 1;

  /** The path that stands for every field. */
  private static final long ALL = -1;

  /** Those of changes that are merged into a listing. */
  public static Fields of(JsonNode changes) {
    LongStream.Builder paths = LongStream.builder();
    addPaths(changes, 0, paths);
    return new Fields(paths.build().sorted().toArray(), true, Upsert.NOTHING, 0);
  }

  /** Those of a script that has read or written these top-level keys, or with null any. */
  public static Fields touched(@Nullable Set<String> keys, long family) {
    long[] paths =
        keys == null
            ? new long[] {ALL}
            : keys.stream().mapToLong(key -> hashOf(0, key) | VALUE).sorted().toArray();
    return new Fields(paths, false, Upsert.NOTHING, family);
  }

  private static void addPaths(JsonNode object, long parent, LongStream.Builder paths) {
    object.forEachEntry(
        (name, value) -> {
          long path = pathOf(parent, name, value);
          paths.add(path);
          addPaths(value, path, paths);
        });
  }

  private static long pathOf(long parent, String name, JsonNode value) {
    long hash = hashOf(parent, name);
    return value.isObject() ? hash & ~VALUE : hash | VALUE;
  }

  private static long hashOf(long parent, String name) {
    return Hashes.of(parent + "/" + name);
  }

  /** What is left of the changes without these fields. */
  public ObjectNode removedFrom(ObjectNode changes) {
    return removedFrom(changes, 0);
  }

  private ObjectNode removedFrom(ObjectNode object, long parent) {
    ObjectNode left = object.objectNode();
    object.forEachEntry(
        (name, value) -> {
          long path = pathOf(parent, name, value);
          JsonNode rest = value instanceof ObjectNode inner ? removedFrom(inner, path) : value;
          if (!has(path) || (rest.isObject() && !rest.isEmpty())) {
            left.set(name, rest);
          }
        });
    return left;
  }

  /** The places of those of the first so many paths that the other has too, if any is a value's. */
  BitSet sharedWith(Fields other, int most) {
    var shared = new BitSet();
    IntStream.range(0, Math.min(most, paths.length))
        .filter(place -> other.has(paths[place]))
        .forEach(shared::set);
    return shared.stream().anyMatch(place -> (paths[place] & VALUE) != 0) ? shared : new BitSet();
  }

  Fields at(BitSet places) {
    return new Fields(
        places.stream().mapToLong(place -> paths[place]).toArray(), plain, Upsert.NOTHING, 0);
  }

  /** All that any of these have. */
  public static Fields union(Collection<Fields> all) {
    return new Fields(
        all.stream().flatMapToLong(each -> Arrays.stream(each.paths)).sorted().distinct().toArray(),
        false,
        Upsert.NOTHING,
        0);
  }

  public Fields notPlain() {
    return new Fields(paths, false, upsert, family);
  }

  public Fields upserting(Upsert created) {
    return new Fields(paths, plain, created, family);
  }

  /** Whether the order of the two updates can matter. Both may merge into one object. */
  public boolean overlap(Fields other) {
    return (family == 0 || family != other.family)
        && (has(ALL)
            || other.has(ALL)
            || Arrays.stream(paths)
                .anyMatch(path -> other.has(path | VALUE) || other.has(path ^ VALUE)));
  }

  /** Whether every update that overlaps the other overlaps this too. */
  public boolean includes(Fields other) {
    return (family == 0 || family == other.family)
        && (has(ALL) || Arrays.stream(other.paths).allMatch(this::has));
  }

  public long bytes() {
    return (long) Long.BYTES * paths.length;
  }

  private boolean has(long path) {
    return Arrays.binarySearch(paths, path) >= 0;
  }
}
