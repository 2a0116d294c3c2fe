package io.evenkeel.index.facet;

import static io.evenkeel.index.segment.ColumnVectors.WORDS_AT_ONCE;

import io.evenkeel.index.segment.ColumnVectors;
import io.evenkeel.index.segment.JointColumn;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.SmallFacet;
import io.evenkeel.query.plan.AggPlan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts matches by all the facets of a joint column at once. One thread reuses it. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class JointCounter {
  /**
   * Counting a vector of slots for eight codes costs as much as reading this many matches. Only
   * 512-bit vectors count bits in one step, and on the narrowest Java may have to imitate it.
   */
  private static final float MATCHES_PER_STEP =
      WORDS_AT_ONCE >= 8 ? 1.5f : WORDS_AT_ONCE == 4 ? 4 : Float.POSITIVE_INFINITY;

  /** With under one match for so many joint codes, a table of them is not worth adding up. */
  private static final int CODES_PER_MATCH = 16;

  /** How many matches have each code of a facet. */
  record Counts(SmallFacet facet, int[] byCode) {}

  /** What some matches came to in one column, which is kept for the column's other facets. */
  static final class Counted {
    @Nullable JointColumn column;
    private int[][] byFacet = {};
  }

  /** All are 0 between uses. */
  private final int[] byJointCode = new int[1 << JointColumn.MOST_BITS];

  private final int[] starts = new int[Segment.MAX_SLOTS / Long.SIZE / WORDS_AT_ONCE + 1];
  private final char[] codes = new char[1024];

  /** Null if the facet is in no joint column of the segment yet. Keywords have no ranges. */
  @Nullable Counts count(Matches.Part part, String field, List<AggPlan.Range> ranges) {
    Segment segment = part.segment();
    JointColumn[] columns = segment.jointColumns().all();
    for (int i = 0; i < columns.length; i++) {
      int facet = columns[i].indexOf(field, ranges);
      if (facet >= 0) {
        Counted counted = part.counted(i);
        if (counted.column != columns[i]) {
          count(part, columns[i], facet, counted);
        }
        return new Counts(columns[i].facets()[facet], counted.byFacet[facet]);
      }
    }
    if (part.size() >= Long.SIZE
        && !segment.isGrowing()
        && SmallFacet.suits(segment, field, ranges.size())) {
      segment.jointColumns().noteCounted(new SmallFacet.Key(field, ranges), part.size(), segment);
    }
    return null;
  }

  private void count(Matches.Part part, JointColumn column, int wanted, Counted out) {
    SmallFacet[] facets = column.facets();
    if (out.byFacet.length < facets.length) {
      out.byFacet = new int[facets.length][SmallFacet.MOST_CODES];
    }
    out.column = column;
    if (part.size() * CODES_PER_MATCH < 1 << column.bits()) {
      countApart(part, column, out.byFacet);
      return;
    }
    int vectors = listVectors(part.set());
    int steps = 0;
    for (SmallFacet facet : facets) {
      steps += (vectors + 8) * Math.ceilDiv(facet.codes(), 8);
    }
    if (steps * MATCHES_PER_STEP > part.size()) {
      countJointly(part, column, out.byFacet);
      return;
    }
    out.column = null; // Planes count one facet at a time, and the others may not be wanted.
    facets[wanted].countByPlanes(part.set(), starts, vectors, out.byFacet[wanted]);
  }

  private int listVectors(Slots set) {
    int count = 0;
    for (long runs = set.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      long summary = set.summaries[run];
      for (int word = 0; word < Slots.WORDS; word += WORDS_AT_ONCE) {
        starts[count] = (run << 6) + word;
        count += (int) Slots.bit((summary >>> word) & ((1L << WORDS_AT_ONCE) - 1), 0);
      }
    }
    return count;
  }

  /** It only reads, so that many cache misses overlap. */
  private void read(char[] bySlot, int[] slots, int from, int length) {
    for (int i = 0; i < length; i++) {
      codes[i] = bySlot[slots[from + i]];
    }
  }

  private void countApart(Matches.Part part, JointColumn column, int[][] byFacet) {
    read(column.bySlot(), part.slots(), 0, part.size());
    for (int facet = 0, shift = 0; facet < column.facets().length; facet++) {
      int bits = column.facets()[facet].bits();
      int[] byCode = byFacet[facet];
      Arrays.fill(byCode, 0, 1 << bits, 0);
      for (int i = 0; i < part.size(); i++) {
        byCode[(codes[i] >>> shift) & ((1 << bits) - 1)]++;
      }
      shift += bits;
    }
  }

  private void countJointly(Matches.Part part, JointColumn column, int[][] byFacet) {
    int[] table = byJointCode;
    for (int from = 0; from < part.size(); from += codes.length) {
      int length = Math.min(codes.length, part.size() - from);
      read(column.bySlot(), part.slots(), from, length);
      for (int i = 0; i < length; i++) {
        table[codes[i]]++;
      }
    }
    // The table has a row for each code of the last facet. Their sum is a table of the others.
    for (int facet = column.facets().length - 1, shift = column.bits(); facet >= 0; facet--) {
      shift -= column.facets()[facet].bits();
      for (int code = 1; code < column.facets()[facet].codes(); code++) {
        if (shift == 0) {
          byFacet[facet][code] = table[code];
          table[code] = 0;
        } else {
          byFacet[facet][code] = ColumnVectors.foldRow(table, code << shift, 1 << shift);
        }
      }
    }
    table[0] = 0;
  }
}
