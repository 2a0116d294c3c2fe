package io.evenkeel.index.rank;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.query.plan.SortValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The matches whose ranks are good enough so far. Most are outranked before the search ends, so
 * their tie-breaks, which are a cache miss each, are read only then, and together.
 */
@SuppressWarnings("ReferenceEquality") // Each segment has one source.
final class Contenders {
  private static final int CAPACITY = 2 * Batch.CAPACITY;

  private static final ThreadLocal<Room> ROOM = ThreadLocal.withInitial(Room::new);

  /** The arrays, which one thread reuses. */
  private static final class Room {
    final int[] slots = new int[CAPACITY];
    final int[] origins = new int[CAPACITY];
    final float[] scores = new float[CAPACITY];
    final long[] ranks = new long[CAPACITY];
    final long[] numbers = new long[CAPACITY];
    long[] best = {};
  }

  private final List<Row.Source> sources = new ArrayList<>();
  private final int[] slots;

  /** For each match, the index of its source. */
  private final int[] origins;

  private final float[] scores;
  private final long[] ranks;
  private final long[] numbers;
  private int size;

  /** The best ranks of the whole search, in a heap with the worst on top. */
  private final long[] best;

  private int bestCount;
  private final int wanted;
  private final long flip;
  private final long cursor;
  private final boolean hasCursor;
  private final TopRows top;

  /**
   * Takes over this thread's arrays.
   *
   * @param hits so many better ranks rule a match out, or 0 if none do, as when hits are collapsed
   */
  Contenders(TopRows rows, int hits, boolean descending, @Nullable SortValue after) {
    Room room = ROOM.get();
    if (room.best.length < hits) {
      room.best = new long[hits];
    }
    slots = room.slots;
    origins = room.origins;
    scores = room.scores;
    ranks = room.ranks;
    numbers = room.numbers;
    best = room.best;
    top = rows;
    wanted = hits;
    flip = descending ? -1 : 0;
    hasCursor = after != null;
    cursor = after == null ? Long.MIN_VALUE : after.number() ^ flip;
  }

  private boolean hasEnough() {
    return bestCount == wanted && wanted > 0;
  }

  /** No match with a rank above this can be a hit. */
  private long limit() {
    return Math.min(top.limit(), hasEnough() ? best[0] : Long.MAX_VALUE);
  }

  /** Whether the best ranks say what the last hit's value is, without any rows. */
  private boolean goesByRanks() {
    return top.isDecidedByRank() && wanted > 0;
  }

  /** The last hit's value under the first key, or null while there are too few to say. */
  @Nullable SortValue last() {
    if (goesByRanks()) {
      return hasEnough() || top.isFull() ? SortValue.of(limit() ^ flip) : null;
    }
    settle();
    return top.isFull() ? top.worst().values().getFirst() : null;
  }

  void offer(Row.Source source, int[] batch, float[] batchScores, int count) {
    if (size + count > CAPACITY) {
      settle();
    }
    if (sources.isEmpty() || sources.getLast() != source) {
      sources.add(source);
    }
    int origin = sources.size() - 1;
    source.measures().getFirst().numbers(batch, batchScores, count, numbers);
    long most = limit();
    for (int i = 0; i < count; i++) {
      long rank = numbers[i] ^ flip;
      if (rank <= most && rank >= cursor) {
        slots[size] = batch[i];
        origins[size] = origin;
        scores[size] = batchScores[i];
        ranks[size++] = rank;
        // One that ties with the cursor may come before it, and then takes no place.
        if (wanted > 0 && (rank < most || bestCount < wanted) && !(hasCursor && rank == cursor)) {
          noteBest(rank);
          most = limit();
        }
      }
    }
  }

  private void noteBest(long rank) {
    int at;
    if (bestCount < wanted) {
      for (at = bestCount++; at > 0 && best[(at - 1) / 2] < rank; at = (at - 1) / 2) {
        best[at] = best[(at - 1) / 2];
      }
    } else {
      at = 0;
      for (int child = 1; child < wanted; child = 2 * at + 1) {
        child += child + 1 < wanted && best[child + 1] > best[child] ? 1 : 0;
        if (best[child] <= rank) {
          break;
        }
        best[at] = best[child];
        at = child;
      }
    }
    best[at] = rank;
  }

  private void dropOutranked() {
    long most = limit();
    int kept = 0;
    for (int i = 0; i < size; i++) {
      kept += moveTo(kept, i, ranks[i] <= most);
    }
    size = kept;
  }

  /** Call it after each segment. Other orders need rows for their bar, and shortlist by segment. */
  void endSegment() {
    if (!goesByRanks()) {
      settle();
    }
  }

  /** Passes on those that are still good enough. */
  void settle() {
    dropOutranked();
    if (size == 0) {
      return;
    }
    int kept = size;
    Row.Source source = sources.getLast();
    Shortlist shortlist = top.shortlist(source);
    if (shortlist != null && source.measures().getLast().places(slots, kept, numbers)) {
      kept = keepShortlisted(shortlist, kept);
    }
    for (int i = 0; i < kept; i++) {
      numbers[i] = sources.get(origins[i]).shown().segment().tieBreak(slots[i]);
    }
    for (int i = 0; i < kept; i++) {
      top.offer(sources.get(origins[i]), slots[i], scores[i], ranks[i], numbers[i]);
    }
    size = 0;
  }

  private int keepShortlisted(Shortlist shortlist, int count) {
    for (int i = 0; i < count; i++) {
      shortlist.add(ranks[i], numbers[i]);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      kept += moveTo(kept, i, !shortlist.rulesOut(ranks[i], numbers[i]));
    }
    return kept;
  }

  /** Copies a match to an earlier place, and returns 1 if it is to stay there. */
  private int moveTo(int place, int from, boolean stays) {
    slots[place] = slots[from];
    origins[place] = origins[from];
    scores[place] = scores[from];
    ranks[place] = ranks[from];
    return stays ? 1 : 0;
  }
}
