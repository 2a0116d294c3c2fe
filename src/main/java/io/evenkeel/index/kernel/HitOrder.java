package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** A plan's sort keys as <em>ranks</em>: numbers of which the lower is shown first. */
final class HitOrder {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  /** The number of a listing's {@link SortValue}. */
  private interface Measure {
    long of(int slot, float score);
  }

  private final Plan plan;
  private final Table table;
  private final SortKey first;
  private final Measure[] measures;
  private final long[] flips;

  /** Which of the later keys is the id, or -1. It has no rank, and is compared as text. */
  private int idKey = -1;

  private BytesRef cursorId = new BytesRef();

  HitOrder(Plan plan, Edition edition) throws IOException, Declined {
    this.plan = plan;
    List<SortKey> keys = plan.sort().isEmpty() ? BY_SCORE : plan.sort();
    table = edition.table();
    first = keys.get(0);
    measures = new Measure[keys.size()];
    flips = new long[keys.size()];
    for (int key = 0; key < measures.length; key++) {
      boolean isId = key > 0 && idKey < 0 && keys.get(key) instanceof SortKey.Id;
      idKey = isId ? key : idKey;
      measures[key] = isId ? (_, _) -> 0 : measure(keys.get(key), edition);
      flips[key] = keys.get(key).descending() ? -1 : 0;
    }
    if (idKey > 0 && idKey < plan.after().size()) {
      String text = plan.after().get(idKey).text();
      if (text == null) {
        throw new Declined("a cursor without an id");
      }
      cursorId = new BytesRef(text);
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
      order =
          key == idKey
              ? byDirection(key, table.compareIdText(slot, otherSlot))
              : Long.compare(rank(key, slot, score), rank(key, otherSlot, otherScore));
    }
    return order;
  }

  /** No hit has a lower rank under the first key. */
  long start() {
    return plan.after().isEmpty() ? Long.MIN_VALUE : cursorRank(0);
  }

  boolean isAfterCursor(int slot, float score) {
    for (int key = 0; key < plan.after().size(); key++) {
      int order =
          key == idKey
              ? byDirection(key, table.compareIdText(slot, cursorId.bytes, 0, cursorId.length))
              : Long.compare(rank(key, slot, score), cursorRank(key));
      if (order != 0) {
        return order > 0;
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
      values[key] =
          key == idKey ? SortValue.of(table.id(slot)) : SortValue.of(measures[key].of(slot, score));
    }
    return List.of(values);
  }

  private int byDirection(int key, int order) {
    return flips[key] == 0 ? order : -order;
  }

  private long rank(int key, int slot, float score) {
    return measures[key].of(slot, score) ^ flips[key];
  }

  private long cursorRank(int key) {
    return plan.after().get(key).number() ^ flips[key];
  }
}
