package io.evenkeel.index.rank;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.SortValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A match that may be a hit. */
final class Row {
  /** A segment, and how each sort key is read in it. */
  record Source(ShownSegment shown, List<Measure> measures) {}

  private static final int BYTES_PER_VALUE = 32;

  Source source;
  int slot;
  float score;

  /** Its number under the first sort key, inverted if that descends, so that less is better. */
  long rank;

  long tieBreak;
  private final Scratch scratch;
  private @Nullable List<SortValue> values;
  private int heldBytes;

  Row(Source source, Scratch scratch) {
    this.source = source;
    this.scratch = scratch;
  }

  void set(Source from, int atSlot, float withScore, long withRank, long withTieBreak) {
    source = from;
    slot = atSlot;
    score = withScore;
    rank = withRank;
    tieBreak = withTieBreak;
    forgetValues();
  }

  void forgetValues() {
    values = null;
    if (heldBytes > 0) {
      scratch.hold(-heldBytes);
      heldBytes = 0;
    }
  }

  /** All its sort values, which most rows are never asked for. */
  List<SortValue> values() {
    if (values == null) {
      values = new ArrayList<>(source.measures.size());
      for (Measure measure : source.measures) {
        var value = new SortValue(measure.number(slot, score), measure.text(slot));
        String text = value.text();
        values.add(value);
        heldBytes += BYTES_PER_VALUE + (text == null ? 0 : Character.BYTES * text.length());
      }
      scratch.hold(heldBytes);
    }
    return values;
  }
}
