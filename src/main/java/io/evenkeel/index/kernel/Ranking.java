package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Finds the first hits among the matches that it is offered, in a plan's order. */
final class Ranking {
  private final boolean scored;
  private final int wanted;
  private final HitOrder order;
  private final Table table;
  private final Clause scorer;
  private final Leaders leaders;
  private final Batch batch;
  private final float[] scores;
  private final long[] ranks;
  private final long[] entries;

  /** For some of these matches, of which there is at least one. */
  Ranking(Plan plan, HitOrder order, Table table, Clause scorer, Matches matches) {
    this.scored = plan.scored();
    this.wanted = Math.min(plan.topN(), matches.count());
    this.order = order;
    this.table = table;
    this.scorer = scorer;
    Scratch scratch = matches.scratch();
    leaders = new Leaders(wanted, this::compareTied);
    batch = new Batch(matches.window(), scratch);
    ranks = scratch.longs(Batch.CAPACITY);
    entries = scratch.longs(Batch.CAPACITY);
    scores = scratch.floats(Batch.CAPACITY);
    if (!scored) {
      Arrays.fill(scores, 0, Batch.CAPACITY, 0);
    }
  }

  int wanted() {
    return wanted;
  }

  /** No match is needed whose first key has a higher rank, going by the batches ranked so far. */
  long limit() {
    return leaders.limit();
  }

  /** No match is needed whose first key has a lower rank. */
  long start() {
    return order.start();
  }

  /** No match is needed whose score, or the bound of whose score, is lower. */
  float neededScore() {
    return order.bestScoreFirst() && leaders.isFull()
        ? score(leaders.worst()) / TopByScore.SLACK
        : 0;
  }

  void offerAll(Matches matches) {
    if (matches.count() > 0) {
      Occupied words = matches.occupied();
      for (int i = 0; i < words.size(); i++) {
        offer(words, i);
      }
      flush();
    }
  }

  /** Offers matches that tie on every key, so that only the lowest hashes matter. */
  void offerTies(Matches matches) {
    Occupied words = matches.occupied();
    long lastHash = Long.MAX_VALUE;
    for (int i = 0; i < words.size(); i++) {
      int word = words.window().words()[words.indexes()[i]];
      if (table.lowestHash(word) <= lastHash && offer(words, i) && leaders.isFull()) {
        lastHash = table.hash(slot(leaders.worst()));
      }
    }
    flush();
  }

  /** Offers the matches in one of the words. Returns whether a batch was ranked. */
  boolean offer(Occupied words, int which) {
    int index = words.indexes()[which];
    batch.add(index, words.positions()[index]);
    if (batch.size < Batch.FULL) {
      return false;
    }
    flush();
    return true;
  }

  /** Ranks what has been offered. */
  void flush() {
    if (batch.size == 0) {
      return;
    }
    batch.locate();
    if (scored) {
      scorer.score(batch, neededScore(), scores);
    }
    order.firstRanks(batch, scores, ranks);
    int contenders = keepContenders();
    for (int i = 0; i < contenders; i++) {
      long entry = entries[i];
      if (leaders.admits(ranks[i], entry) && order.isAfterCursor(slot(entry), score(entry))) {
        leaders.add(ranks[i], entry);
      }
    }
    batch.size = 0;
  }

  /** Moves the ranks within the limit to the front, and writes their entries. */
  private int keepContenders() {
    long limit = leaders.limit();
    int kept = 0;
    for (int i = 0; i < batch.size; i++) {
      long rank = ranks[i];
      ranks[kept] = rank;
      entries[kept] = (long) batch.slots[i] << 32 | Float.floatToRawIntBits(scores[i]);
      kept += rank <= limit ? 1 : 0;
    }
    for (int i = 0; i < kept; i++) {
      entries[i] |= table.hashHead(slot(entries[i]));
    }
    return kept;
  }

  // An entry is 8 bits of a listing's hash, 24 of its slot and 32 of its score.
  private static int slot(long entry) {
    return (int) (entry >>> 32) & (Arrivals.MAX_COUNT - 1);
  }

  private static float score(long entry) {
    return Float.intBitsToFloat((int) entry);
  }

  private long compareTied(long a, long b) {
    int byKeys = order.compareTied(slot(a), score(a), slot(b), score(b));
    if (byKeys != 0) {
      return byKeys;
    }
    long byHeads = (a >> 56) - (b >> 56);
    return byHeads != 0 ? byHeads : table.compareIds(slot(a), slot(b));
  }

  List<Hit> hits(IntUnaryOperator ownerOfSlot) {
    long[] best = leaders.drain();
    int[] slots = new int[best.length];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = slot(best[i]);
    }
    String[] ids = table.ids(slots);
    List<Hit> hits = new ArrayList<>(slots.length);
    for (int i = 0; i < slots.length; i++) {
      int slot = slots[i];
      float score = score(best[i]);
      hits.add(
          new Hit(
              ids[i],
              table.hash(slot),
              table.seqNo(slot),
              ownerOfSlot.applyAsInt(slot),
              scored ? score : Float.NaN,
              order.sortValues(slot, score)));
    }
    return hits;
  }
}
