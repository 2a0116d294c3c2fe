package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.TopRows;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.NumericUtils;

/** Finds the first hits among the matches that it is offered, in a plan's order. */
final class Ranking {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  /** The number of a listing's {@link SortValue}. */
  private interface Measure {
    long of(int slot, float score);
  }

  private final Plan plan;
  private final Table table;
  private final Clause query;
  private final Measure[] measures;
  private final long[] flips;
  private final long[] cursor;
  private final long[] ranks;
  private final TopRows top;
  private final Batch batch;
  private final float[] scores;
  private final long[] firstRanks;
  private final boolean bestScoreFirst;

  Ranking(Plan plan, Edition edition, Clause query, Scratch scratch) throws IOException, Declined {
    this.plan = plan;
    this.table = edition.table();
    this.query = query;
    List<SortKey> keys = keys(plan);
    measures = new Measure[keys.size()];
    flips = new long[keys.size()];
    for (int i = 0; i < measures.length; i++) {
      measures[i] = measure(keys.get(i), edition);
      flips[i] = keys.get(i).descending() ? -1 : 0;
    }
    cursor = new long[plan.after().size()];
    Arrays.setAll(cursor, i -> plan.after().get(i).number() ^ flips[i]);
    ranks = new long[measures.length + 1];
    top = new TopRows(plan.topN());
    batch = new Batch(scratch);
    firstRanks = scratch.longs(Batch.CAPACITY);
    bestScoreFirst = plan.scored() && keys.getFirst().equals(BY_SCORE.getFirst());
    scores = scratch.floats(Batch.CAPACITY);
    Arrays.fill(scores, 0, Batch.CAPACITY, 0);
  }

  static List<SortKey> keys(Plan plan) {
    return plan.sort().isEmpty() ? BY_SCORE : plan.sort();
  }

  private static Measure measure(SortKey key, Edition edition) throws IOException, Declined {
    return switch (key) {
      case SortKey.Score _ -> (_, score) -> NumericUtils.doubleToSortableLong(score);
      case SortKey.Numeric k -> {
        SlotValues numbers = edition.derive(new NumberColumn.Of(k.field())).values();
        yield (slot, _) -> numbers.pick(slot, k.useMax(), k.missing(), number -> number);
      }
      case SortKey.Distance k -> {
        SlotValues points = edition.derive(new PointColumn.Of(k.field())).points();
        long missing = NumericUtils.doubleToSortableLong(Double.POSITIVE_INFINITY);
        yield (slot, _) ->
            points.pick(
                slot, k.useMax(), missing, at -> NumericUtils.doubleToSortableLong(k.meters(at)));
      }
      case SortKey.Keyword _, SortKey.Id _ -> throw new Declined("a sort by text");
    };
  }

  /** No match is needed whose first key has a higher rank, going by the batches ranked so far. */
  long limit() {
    return top.limit();
  }

  boolean bestScoreFirst() {
    return bestScoreFirst;
  }

  /** No match is needed whose score, or the bound of whose score, is lower. */
  float neededScore() {
    return bestScoreFirst && top.limit() != Long.MAX_VALUE
        ? (float) NumericUtils.sortableLongToDouble(~top.limit()) / TopByScore.SLACK
        : 0;
  }

  /** No match is needed whose first key has a lower rank. */
  long start() {
    return cursor.length == 0 ? Long.MIN_VALUE : cursor[0];
  }

  void offerAll(Window window, long[] positions) {
    for (int i = 0; i < window.size(); i++) {
      if (positions[i] != 0) {
        offer(window, i, positions[i]);
      }
    }
    flush();
  }

  /** Offers matches that tie on every key, so that only the lowest hashes matter. */
  void offerTies(Window window, long[] positions) {
    for (int i = 0; i < window.size(); i++) {
      if (positions[i] != 0 && table.lowestHash(window.words()[i]) <= top.lastHash()) {
        offer(window, i, positions[i]);
      }
    }
  }

  /** Offers bits of the window's word at that index. Returns whether a batch was ranked. */
  boolean offer(Window window, int index, long bits) {
    batch.add(window, index, bits);
    if (batch.size < Batch.FULL) {
      return false;
    }
    flush();
    return true;
  }

  /** Ranks what has been offered. */
  void flush() {
    if (plan.scored() && batch.size > 0) {
      query.score(batch, neededScore(), scores);
    }
    Measure first = measures[0];
    for (int i = 0; i < batch.size; i++) {
      firstRanks[i] = first.of(batch.slots[i], scores[i]) ^ flips[0];
    }
    for (int i = 0; i < batch.size; i++) {
      if (firstRanks[i] <= top.limit()) {
        rank(firstRanks[i], batch.slots[i], scores[i]);
      }
    }
    batch.size = 0;
  }

  private void rank(long firstRank, int slot, float score) {
    ranks[0] = firstRank;
    for (int i = 1; i < measures.length; i++) {
      ranks[i] = measures[i].of(slot, score) ^ flips[i];
    }
    int keys = cursor.length;
    ranks[measures.length] = table.hashAtLeast(slot);
    if (top.admits(ranks) && (keys == 0 || Arrays.compare(ranks, 0, keys, cursor, 0, keys) > 0)) {
      ranks[measures.length] = table.hash(slot);
      top.offer(ranks, slot, score);
    }
  }

  List<Hit> hits(int[] ownerByRole) {
    flush();
    List<TopRows.Row> rows = top.rows();
    List<Hit> hits = new ArrayList<>(rows.size());
    for (TopRows.Row row : rows) {
      int slot = row.doc();
      var values = new SortValue[plan.sort().size()];
      Arrays.setAll(values, i -> SortValue.of(row.ranks()[i] ^ flips[i]));
      hits.add(
          new Hit(
              table.id(slot),
              table.hash(slot),
              table.seqNo(slot),
              ownerByRole[table.roleNumber(slot)],
              plan.scored() ? row.score() : Float.NaN,
              List.of(values)));
    }
    hits.sort(Hit.order(plan));
    return hits;
  }
}
