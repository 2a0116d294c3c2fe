package io.evenkeel.index.kernel;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One source's value, which the search that needs it brings up to date. Thread-safe. */
final class Derivation<T> {
  private static final int OVERHEAD_BYTES = 350;

  /** How often a value is used is judged over this many uses. */
  private static final int STREAK = 32;

  /**
   * A value and what it covers.
   *
   * @param since the oldest edition that it is right for. Lucene may have dropped a deleted
   *     document before the value was derived, and an older edition would still have that document
   */
  private record State<T>(T value, Extent covered, long since) {
    boolean serves(Extent wanted) {
      return covered.table() == wanted.table()
          && covered.size() >= wanted.size()
          && since <= wanted.edition();
    }
  }

  private final Source<T> source;
  private final int hash;
  private volatile @Nullable State<T> state;
  private final int fixedBytes;
  private volatile int bytes;

  // Threads may lose each other's counts, which does no harm.
  private int uses;
  private int streak;
  private int streakStart;

  Derivation(Source<T> source, int hash) {
    this.source = source;
    this.hash = hash;
    fixedBytes = OVERHEAD_BYTES + source.ownBytes();
    bytes = fixedBytes;
  }

  Source<T> source() {
    return source;
  }

  boolean isOf(Source<?> other, int otherHash) {
    return hash == otherHash && source.equals(other);
  }

  int bytes() {
    return bytes;
  }

  /** The value, if it is right for that extent as it is. */
  @Nullable T valueFor(Extent wanted) {
    State<T> current = state;
    return current != null && current.serves(wanted) ? current.value() : null;
  }

  /**
   * Counts a use, which is that one of all uses of any value. At the end of a streak it returns how
   * far apart this value's uses were, and otherwise 0.
   */
  int countUse(int now) {
    uses++;
    if (streak++ == 0) {
      streakStart = now;
    } else if (streak >= STREAK) {
      streak = 0;
      return Math.max(1, (now - streakStart) / STREAK);
    }
    return 0;
  }

  /** The uses of a value that has been derived. Earlier ones count half as much after each call. */
  int recentUses() {
    int recent = state == null ? 0 : uses;
    uses /= 2;
    return recent;
  }

  /** A derivation that goes on alone from this one's value, if that is for an earlier table. */
  @Nullable Derivation<T> forTableBefore(Extent wanted) {
    State<T> current = state;
    if (current == null || current.covered().table() >= wanted.table()) {
      return null;
    }
    var copy = new Derivation<>(source, hash);
    copy.state = current;
    return copy;
  }

  synchronized T update(Edition edition) throws IOException, Declined {
    State<T> old = state;
    Extent wanted = edition.extent();
    if (old != null && old.serves(wanted)) {
      return old.value();
    } else if (old != null && old.covered().edition() > wanted.edition()) {
      throw new Declined("the edition is older than the cache");
    }
    state = null; // A value whose extension fails halfway is not extended again.
    return store(next(old, edition));
  }

  /** Lets the source trade memory for speed, given how far apart the uses are. */
  synchronized void quicken(Edition edition, int usesApart) throws IOException, Declined {
    State<T> old = state;
    Extent extent = edition.extent();
    if (old != null && old.serves(extent) && old.covered().size() == extent.size()) {
      T quicker = source.quicken(old.value(), edition, usesApart);
      store(new State<>(quicker, old.covered(), old.since()));
    }
  }

  private T store(State<T> newer) {
    state = newer;
    bytes = (int) Math.min(Integer.MAX_VALUE, fixedBytes + source.bytes(newer.value()));
    return newer.value();
  }

  private State<T> next(@Nullable State<T> old, Edition edition) throws IOException, Declined {
    Extent wanted = edition.extent();
    long since = wanted.edition();
    T value;
    if (old != null && old.covered().table() == wanted.table()) {
      value = source.extend(old.value(), old.covered(), edition);
      if (old.covered().size() == edition.history().sizeBefore()) {
        since = old.since(); // No older edition has any of the added slots.
      }
    } else if (old != null && old.covered().table() == wanted.table() - 1) {
      value = source.renumber(old.value(), old.covered(), edition);
    } else {
      value = source.create(edition);
    }
    return new State<>(value, wanted, since);
  }
}
