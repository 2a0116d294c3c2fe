package io.evenkeel.replication;

import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an update has read or written, by which its leader tells that it <b>commutes</b> with
 * another: the two leave the same listing in either order.
 *
 * @param paths the sorted hashes of top-level fields
 * @param unusedPlain part of the layout of feature level 17
 * @param family {@link #ADDS} if it has only added to numbers
 * @param digest equal for equal updates, or null if it has a condition
 * @param created whether its leader has logged it as creating the listing
 * @param guards as {@code paths}, those that its user's filter reads
 */
public record Fields(
    long[] paths,
    @Tag("plain") boolean unusedPlain,
    Upsert upsert,
    long family,
    @Since(Asked.LEVEL) @Nullable Long digest,
    @Since(Asked.LEVEL) Boolean created,
    long @Since(Asked.LEVEL) [] guards) {
  /** What the update would create if there were no listing. Only one answer matters. */
  public enum Upsert {
    NOTHING,
    /** Just those fields, with the same values. */
    THE_SAME,
    ANOTHER
  }

  private static final long ADDS = 1;
  private static final long[] NONE = {};

  /** The path that stands for every field, and for whether there is a listing. */
  private static final long ALL = -1;

  public Fields {
    created = Boolean.TRUE.equals(created);
    guards = Objects.requireNonNullElse(guards, NONE);
  }

  /** Those of an update that concerns these keys of the listing, or with null all of it. */
  public static Fields of(@Nullable Collection<String> keys, boolean adds, @Nullable Long digest) {
    long[] paths = keys == null ? new long[] {ALL} : pathsOf(keys);
    return new Fields(paths, false, Upsert.NOTHING, adds ? ADDS : 0, digest, false, NONE);
  }

  /** The same for an update that would create a listing of just these fields. */
  public Fields asUpsert() {
    return new Fields(paths, false, Upsert.THE_SAME, family, digest, created, guards);
  }

  public Fields guardedBy(Collection<String> keys) {
    return new Fields(paths, false, upsert, family, digest, created, pathsOf(keys));
  }

  private static long[] pathsOf(Collection<String> keys) {
    return keys.stream().mapToLong(Fields::pathOf).sorted().toArray();
  }

  public Fields creating() {
    return new Fields(paths, false, upsert, 0, digest, true, guards);
  }

  /** A key with dots lies within the field that it begins with. */
  private static long pathOf(String key) {
    int dot = key.indexOf('.');
    return Hashes.of("0/" + (dot < 0 ? key : key.substring(0, dot))) | 1;
  }

  public boolean commutesWith(Fields other) {
    if (isSame(other)) {
      return true;
    }
    boolean eitherMayCreate = upsert == Upsert.THE_SAME && other.upsert == Upsert.THE_SAME;
    return (eitherMayCreate || !(created || other.created))
        && !meets(other.guards)
        && !other.meets(guards)
        && (bothAdd(other) || !(has(ALL) || other.has(ALL) || meets(other.paths)));
  }

  /** A router of feature level 17 names an object by the even number below its hash. */
  private boolean meets(long[] others) {
    return Arrays.stream(others).anyMatch(path -> has(ALL) || has(path) || has(path ^ 1));
  }

  /** Whether an update that commutes with this one commutes with the other too. */
  public boolean standsFor(Fields other) {
    return (isSame(other) || bothAdd(other))
        && includes(other)
        && Arrays.equals(guards, other.guards)
        && (created || !other.created);
  }

  boolean includes(Fields other) {
    return has(ALL) || Arrays.stream(other.paths).allMatch(this::has);
  }

  boolean onlyAdds() {
    return family == ADDS;
  }

  private boolean bothAdd(Fields other) {
    return onlyAdds() && other.onlyAdds();
  }

  private boolean isSame(Fields other) {
    return digest != null && digest.equals(other.digest);
  }

  public long bytes() {
    return (long) Long.BYTES * (paths.length + guards.length);
  }

  private boolean has(long path) {
    return Arrays.binarySearch(paths, path) >= 0;
  }
}
