package io.evenkeel.tools.simulate;

import java.util.Arrays;
import java.util.stream.IntStream;

/** One group's listings, in three bytes each. A listing's place here never changes. */
final class ModelListings {
  static final int DELETED = Character.MAX_VALUE;

  private static final int HAS_MOVED = 0x80;

  private final int group;
  private char[] owners = new char[16];
  private byte[] kinds = new byte[16];
  private int size;

  ModelListings(int group) {
    this.group = group;
  }

  /** A copy in which nothing has moved yet. */
  ModelListings copy() {
    var copy = new ModelListings(group);
    copy.owners = owners.clone();
    copy.kinds = new byte[kinds.length];
    for (int at = 0; at < size; at++) {
      copy.kinds[at] = (byte) kind(at);
    }
    copy.size = size;
    return copy;
  }

  /** How many listings were ever added. */
  int size() {
    return size;
  }

  /** The number that names the listing at a place, whether or not it is there yet. */
  long number(int at) {
    return (long) group << 32 | at;
  }

  int owner(int at) {
    return owners[at];
  }

  int kind(int at) {
    return kinds[at] & (HAS_MOVED - 1);
  }

  void add(int owner, int kind) {
    if (size == owners.length) {
      owners = Arrays.copyOf(owners, size + size / 4);
      kinds = Arrays.copyOf(kinds, owners.length);
    }
    owners[size] = (char) owner;
    edit(size++, kind);
  }

  void edit(int at, int kind) {
    kinds[at] = (byte) ((kinds[at] & HAS_MOVED) | kind);
  }

  void delete(int at) {
    owners[at] = DELETED;
  }

  /** Gives a listing to another server, and says whether it had moved before. */
  boolean move(int at, int target) {
    boolean again = (kinds[at] & HAS_MOVED) != 0;
    kinds[at] = (byte) (kinds[at] | HAS_MOVED);
    owners[at] = (char) target;
    return again;
  }

  boolean hasListingOn(int server) {
    return IntStream.range(0, size).anyMatch(at -> owners[at] == server);
  }
}
