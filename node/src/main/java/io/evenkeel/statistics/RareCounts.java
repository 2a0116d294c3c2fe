package io.evenkeel.statistics;

import io.evenkeel.wire.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The counts of the terms that a version does not spell out.
 *
 * @param floor any term that it lacks was in this many listings or fewer. It is 1 unless there were
 *     too many terms
 * @param digest a hash of all of it
 * @param parts in order of key, each {@linkplain KeyedCounts#packed packed}. A message has only the
 *     first, and {@link Downloads} fetches the others
 */
record RareCounts(long floor, long digest, int partCount, List<byte[]> parts) {
  static RareCounts of(long floor, List<byte[]> parts) {
    long digest = Hashes.of("rare terms above " + floor);
    for (byte[] part : parts) {
      digest = 31 * digest + Hashes.of(part, 0, part.length);
    }
    return new RareCounts(floor, digest, parts.size(), List.copyOf(parts));
  }

  boolean isWhole() {
    return parts.size() == partCount;
  }

  RareCounts abridged() {
    return new RareCounts(floor, digest, partCount, parts.stream().limit(1).toList());
  }

  long bytes() {
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  /** Takes terms in order of key, and raises the floor whenever it holds too many. */
  static final class Builder {
    private final long mostTerms;
    private final int partTerms;
    private List<byte[]> parts = new ArrayList<>();
    private KeyedCounts.Packer open = new KeyedCounts.Packer();
    private long floor = 1;

    Builder(long mostTerms, int partTerms) {
      this.mostTerms = mostTerms;
      this.partTerms = partTerms;
    }

    void add(long key, long count) {
      append(key, count);
      while ((long) parts.size() * partTerms + open.terms() > mostTerms) {
        raiseFloor();
      }
    }

    private void append(long key, long count) {
      if (count > floor) {
        open.add(key, count);
        if (open.terms() == partTerms) {
          closePart();
        }
      }
    }

    private void closePart() {
      if (open.terms() > 0) {
        parts.add(open.packed());
        open = new KeyedCounts.Packer();
      }
    }

    private void raiseFloor() {
      closePart();
      var left = new ArrayDeque<>(parts);
      parts = new ArrayList<>();
      floor += 1 + floor / 8;
      while (!left.isEmpty()) {
        for (var each = new KeyedCounts.Cursor(left.pop()); each.present(); each.advance()) {
          append(each.key, each.count);
        }
      }
    }

    RareCounts build() {
      closePart();
      return of(floor, parts);
    }
  }
}
