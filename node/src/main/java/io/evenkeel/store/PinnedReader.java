package io.evenkeel.store;

import io.evenkeel.map.Ranges;
import io.evenkeel.store.PinnedVersions.Kept;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one copy of a group keeps for a view. Its pin, range and versions are all of one
 * moment, whatever is split, copied or deleted meanwhile. Confined to one thread.
 */
public final class PinnedReader implements AutoCloseable {
  /** Some versions, and the hash to go on from, which is null after the last. */
  public record Page(List<Kept> versions, @Nullable Long nextHash) {}

  private final RecordStore store;
  private final int slot;
  private final Disk.Cursor cursor;
  private final GroupState state;
  private final Ranges ranges;
  private final @Nullable Pin pin;

  private PinnedReader(
      RecordStore store, int slot, Disk.Cursor cursor, GroupState state, Ranges any, long view) {
    this.store = store;
    this.slot = slot;
    this.cursor = cursor;
    this.state = state;
    ranges = any.atDepth(state.depth());
    byte[] key = PinnedVersions.keyOf(slot, view);
    cursor.seek(key);
    Disk.Row row = cursor.next();
    boolean found = row != null && Arrays.equals(row.key(), key);
    pin = row != null && found ? store.decode(PinnedVersions.PIN, row.value()) : null;
  }

  /** Opens the group's copy, or returns null if there is no sound one. */
  public static @Nullable PinnedReader of(RecordStore store, Ranges ranges, int group, long view) {
    int slot = store.slot(group);
    if (store.flaw(slot) != Flaw.NONE) {
      return null;
    }
    Disk.Cursor cursor = store.cursor(Keys.slot(slot), Keys.slot(slot + 1));
    GroupState state = store.stateAt(cursor, slot);
    if (state == null) {
      cursor.close();
      return null;
    }
    return new PinnedReader(store, slot, cursor, state, ranges, view);
  }

  /** The same for the copy that has a hash. It may be a split ahead of the ranges, or behind. */
  public static @Nullable PinnedReader having(
      RecordStore store, Ranges ranges, long hash, long view) {
    Ranges finest = ranges.atDepth(ranges.depth(ranges.groupOf(hash)) + 1);
    for (int group : finest.lineOf(finest.groupOf(hash))) {
      PinnedReader reader = of(store, ranges, group, view);
      if (reader != null && reader.has(hash)) {
        return reader;
      } else if (reader != null) {
        reader.close();
      }
    }
    return null;
  }

  public int group() {
    return Keys.groupIn(slot);
  }

  public int depth() {
    return state.depth();
  }

  public boolean has(long hash) {
    return ranges.groupOf(hash) == group();
  }

  public @Nullable Pin pin() {
    return pin;
  }

  public boolean covers(Pin.Span span) {
    return pin != null && pin.covers(span);
  }

  /** That of the last entry that it has applied. */
  public long position() {
    return state.applied().position();
  }

  /** The first sequence number that it has not applied. */
  public long nextSeqNo(long indexId) {
    return state.marks().nextSeqNo(indexId);
  }

  /** The replaced versions that an id had during a span which it {@link #covers}, oldest first. */
  public List<Kept> versions(Pin.Span span, long indexId, long hash, String id) {
    cursor.seek(Keys.of(slot, Keys.PINNED, indexId, hash, span.start()));
    var versions = new ArrayList<Kept>(1);
    for (Kept kept; (kept = next(indexId, _ -> true)) != null && kept.listing().hash() == hash; ) {
      if (kept.listing().id().equals(id)) {
        if (kept.listing().seqNo() < span.end()) {
          versions.add(kept);
        }
        if (kept.replacedAt() >= span.end()) {
          break;
        }
      }
    }
    return versions;
  }

  /**
   * Reads about that many bytes, for the versions of a range that a span needs.
   *
   * @param replacedAt picks versions by the write that replaced them. The others are not decoded
   */
  public Page page(
      Pin.Span span,
      long indexId,
      long firstHash,
      long lastHash,
      LongPredicate replacedAt,
      long bytes) {
    cursor.seek(Keys.of(slot, Keys.PINNED, indexId, firstHash));
    var versions = new ArrayList<Kept>();
    long left = bytes;
    long hash = firstHash;
    for (Kept kept; (kept = next(indexId, replacedAt)) != null; hash = kept.listing().hash()) {
      Listing listing = kept.listing();
      if (Long.compareUnsigned(listing.hash(), lastHash) > 0) {
        break;
      } else if (left <= 0 && listing.hash() != hash) {
        return new Page(versions, listing.hash());
      }
      left -= listing.bytes();
      if (span.needs(listing.seqNo(), kept.replacedAt())) {
        versions.add(kept);
      }
    }
    return new Page(versions, null);
  }

  private @Nullable Kept next(long indexId, LongPredicate replacedAt) {
    for (Disk.Row row; (row = cursor.next()) != null; ) {
      if (!Keys.isOfKind(row.key(), Keys.PINNED) || Keys.number(row.key(), 0) != indexId) {
        break;
      } else if (replacedAt.test(PinnedVersions.replacedAt(row))) {
        return PinnedVersions.keptIn(store, row);
      }
    }
    return null;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
