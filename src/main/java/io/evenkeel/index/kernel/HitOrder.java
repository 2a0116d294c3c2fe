package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.NumericUtils;

/** A plan's sort keys as <em>ranks</em>: numbers of which the lower is shown first. */
final class HitOrder {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  /** The number of a listing's {@link SortValue}. */
  private interface Measure {
    long of(int slot, float score);
  }

  private final Plan plan;
  private final SortKey first;
  private final Measure[] measures;
  private final long[] flips;

  HitOrder(Plan plan, Edition edition) throws IOException, Declined {
    this.plan = plan;
    List<SortKey> keys = plan.sort().isEmpty() ? BY_SCORE : plan.sort();
    first = keys.get(0);
    measures = new Measure[keys.size()];
    flips = new long[keys.size()];
    for (int key = 0; key < measures.length; key++) {
      measures[key] = measure(keys.get(key), edition);
      flips[key] = keys.get(key).descending() ? -1 : 0;
    }
  }

  private static Measure measure(SortKey key, Edition edition) throws IOException, Declined {
    return switch (key) {
      case SortKey.Score _ -> (_, score) -> sortable(score);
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

  /** As {@link NumericUtils#doubleToSortableLong}, since no score is negative. */
  private static long sortable(float score) {
    return Double.doubleToRawLongBits(score);
  }

  SortKey firstKey() {
    return first;
  }

  boolean bestScoreFirst() {
    return plan.scored() && first instanceof SortKey.Score && first.descending();
  }

  /** Writes the ranks under the first key. */
  void firstRanks(Batch batch, float[] scores, long[] out) {
    long flip = flips[0];
    if (first instanceof SortKey.Score) {
      for (int i = 0; i < batch.size; i++) {
        out[i] = sortable(scores[i]) ^ flip;
      }
    } else {
      Measure measure = measures[0];
      for (int i = 0; i < batch.size; i++) {
        out[i] = measure.of(batch.slots[i], 0) ^ flip;
      }
    }
  }

  /** Compares two listings under all keys but the first. */
  int compareTied(int slot, float score, int otherSlot, float otherScore) {
    int order = 0;
    for (int key = 1; order == 0 && key < measures.length; key++) {
      order = Long.compare(rank(key, slot, score), rank(key, otherSlot, otherScore));
    }
    return order;
  }

  /** No hit has a lower rank under the first key. */
  long start() {
    return plan.after().isEmpty() ? Long.MIN_VALUE : cursorRank(0);
  }

  boolean isAfterCursor(int slot, float score) {
    for (int key = 0; key < plan.after().size(); key++) {
      long rank = rank(key, slot, score);
      if (rank != cursorRank(key)) {
        return rank > cursorRank(key);
      }
    }
    return plan.after().isEmpty();
  }

  List<SortValue> sortValues(int slot, float score) {
    if (plan.sort().isEmpty()) {
      return List.of();
    }
    var values = new SortValue[measures.length];
    for (int key = 0; key < values.length; key++) {
      values[key] = SortValue.of(measures[key].of(slot, score));
    }
    return List.of(values);
  }

  private long rank(int key, int slot, float score) {
    return measures[key].of(slot, score) ^ flips[key];
  }

  private long cursorRank(int key) {
    return plan.after().get(key).number() ^ flips[key];
  }
}
