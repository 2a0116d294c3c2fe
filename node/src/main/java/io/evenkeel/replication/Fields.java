package io.evenkeel.replication;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The fields that an update sets, by which its leader tells whether a later one is in its way.
 *
 * @param paths sorted hashes. That of a value is odd, and that of an object which is merged into is
 *     the even number below
 * @param plain whether the listing gets the update's values whatever it had. Only such an update
 *     supersedes, or is superseded
 */
public record Fields(long[] paths, boolean plain, Upsert upsert) {
  /** What the update would create if there were no listing. */
  public enum Upsert {
    NOTHING,
    /** Just those fields, with the same values. */
    THE_SAME,
    ANOTHER
  }

  private static final long VALUE = 1;

  /** Those of changes that are merged into a listing. */
  public static Fields of(JsonNode changes) {
    LongStream.Builder paths = LongStream.builder();
    addPaths(changes, 0, paths);
    return new Fields(paths.build().sorted().toArray(), true, Upsert.NOTHING);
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
    long hash = Hashes.of(parent + "/" + name);
    return value.isObject() ? hash & ~VALUE : hash | VALUE;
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
        places.stream().mapToLong(place -> paths[place]).toArray(), plain, Upsert.NOTHING);
  }

  /** All that any of these have. */
  public static Fields union(Collection<Fields> all) {
    return new Fields(
        all.stream().flatMapToLong(each -> Arrays.stream(each.paths)).sorted().distinct().toArray(),
        false,
        Upsert.NOTHING);
  }

  public Fields notPlain() {
    return new Fields(paths, false, upsert);
  }

  public Fields upserting(Upsert created) {
    return new Fields(paths, plain, created);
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
