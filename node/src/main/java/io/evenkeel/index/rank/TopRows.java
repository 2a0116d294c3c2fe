package io.evenkeel.index.rank;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AnswerWriter;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The best rows so far that come after the plan's cursor, in a heap with the worst on top. */
final class TopRows {
  private final Plan plan;
  private final Scratch scratch;
  private final boolean decidedByRank;
  private final boolean rankThenGroup;
  private final long flip;
  private final @Nullable CollapsedRows groups;
  private final @Nullable Shortlist shortlist;
  private Row.@Nullable Source shortlisted;
  private Row[] heap;
  private int size;
  private @Nullable Row spare;

  TopRows(Plan plan, List<SortKey> keys, boolean collapsed, Scratch scratch) {
    this.scratch = scratch;
    groups = collapsed ? new CollapsedRows() : null;
    this.plan = plan;
    SortKey first = keys.getFirst();
    decidedByRank = keys.size() == 1 && !first.hasText();
    flip = first.descending() ? -1 : 0;
    heap = new Row[Math.min(plan.topN(), 128)];
    rankThenGroup = keys.size() == 2 && !first.hasText();
    boolean byTwo = rankThenGroup && plan.after().isEmpty();
    shortlist =
        byTwo && plan.topN() <= Shortlist.LONGEST ? new Shortlist(plan.topN(), collapsed) : null;
  }

  /** That of one segment's matches, if the order allows one. */
  @SuppressWarnings("ReferenceEquality") // Each segment has one source.
  @Nullable Shortlist shortlist(Row.Source source) {
    if (shortlist != null && source != shortlisted) {
      shortlist.clear();
      shortlisted = source;
    }
    return shortlist;
  }

  /** Whether rows of equal rank have equal sort values. */
  boolean isDecidedByRank() {
    return decidedByRank;
  }

  boolean isFull() {
    return size == plan.topN();
  }

  Row worst() {
    return heap[0];
  }

  /** No row with a rank above this will be kept. */
  long limit() {
    return isFull() ? heap[0].rank : Long.MAX_VALUE;
  }

  /** Considers a row whose rank is not before the cursor's. */
  void offer(Row.Source source, int slot, float score, long rank, long tieBreak) {
    if (decidedByRank && isFull() && rank == heap[0].rank && tieBreak > heap[0].tieBreak) {
      return;
    }
    if (groups != null && groups.isOutranked(source, slot, rank, rankThenGroup ? tieBreak : 0)) {
      return;
    }
    Row row = spare == null ? new Row(source, scratch) : spare;
    row.set(source, slot, score, rank, tieBreak);
    spare = row;
    if (!plan.after().isEmpty() && !isAfterCursor(row)) {
      return;
    }
    if (groups != null && !admits(groups, row)) {
      return;
    }
    if (!isFull()) {
      spare = null;
      heap = ArrayUtil.grow(heap, size + 1);
      int at = size++;
      for (; at > 0 && compare(heap[(at - 1) / 2], row) < 0; at = (at - 1) / 2) {
        heap[at] = heap[(at - 1) / 2];
      }
      heap[at] = row;
    } else if (compare(row, heap[0]) < 0) {
      spare = heap[0];
      sink(row, 0, size);
    }
  }

  private boolean isAfterCursor(Row row) {
    return row.rank != (plan.after().getFirst().number() ^ flip)
        || plan.compare(row.values(), plan.after()) > 0;
  }

  /**
   * Whether the row is to be added as a new group's. It takes a worse one's place in its own group.
   */
  private boolean admits(CollapsedRows kept, Row row) {
    if (isFull() && compare(row, heap[0]) > 0) {
      return false;
    }
    Row rival = kept.rival(row);
    if (rival == null) {
      kept.replace(isFull() ? heap[0] : null, row);
    } else if (compare(row, rival) < 0) {
      kept.replace(rival, row);
      sink(row, Arrays.asList(heap).indexOf(rival), size);
      spare = rival;
    }
    return rival == null;
  }

  /** Puts a row in the place of a worse one, in a heap that ends there. */
  private void sink(Row row, int place, int end) {
    int at = place;
    for (int child = 2 * at + 1; child < end; child = 2 * at + 1) {
      child += child + 1 < end && compare(heap[child + 1], heap[child]) > 0 ? 1 : 0;
      if (compare(heap[child], row) <= 0) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = row;
  }

  /** As {@code Hit.order}. */
  private int compare(Row a, Row b) {
    if (a.rank != b.rank) {
      return a.rank < b.rank ? -1 : 1;
    }
    int order = decidedByRank ? 0 : plan.compare(a.values(), b.values());
    order = order != 0 ? order : Long.compare(a.tieBreak, b.tieBreak);
    return order != 0 ? order : compareIds(a, b);
  }

  private static int compareIds(Row a, Row b) {
    return id(a, new BytesRefBuilder()).compareTo(id(b, new BytesRefBuilder()));
  }

  private static BytesRef id(Row row, BytesRefBuilder buffer) {
    return row.source.shown().segment().id(row.slot, buffer);
  }

  /** Puts the rows in order, after which they are no heap. */
  private void sort() {
    for (int end = size - 1; end > 0; end--) {
      Row last = heap[end];
      heap[end] = heap[0];
      sink(last, 0, end);
    }
  }

  /** The rows of one segment in order, which uses them up. No key may have a text. */
  KnownOrder order() {
    sort();
    int[] slots = new int[size];
    float[] scores = new float[size];
    for (int i = 0; i < size; i++) {
      slots[i] = heap[i].slot;
      scores[i] = heap[i].score;
    }
    return new KnownOrder(plan.sort(), plan.scored(), plan.topN(), slots, scores);
  }

  /** Writes the rows in order, which uses them up. */
  void write(AnswerWriter out) {
    sort();
    for (int i = 0; i < size; i++) {
      Row row = heap[i];
      if (!decidedByRank) {
        row.values().forEach(value -> write(value, out));
      } else if (!plan.sort().isEmpty()) {
        out.sortNumber(row.rank ^ flip);
      }
      Segment segment = row.source.shown().segment();
      BytesRef id = id(row, scratch.bytes);
      int owner = row.source.shown().owner(row.slot);
      out.hit(
          row.score,
          row.tieBreak,
          owner,
          segment.seqNo(row.slot),
          segment.primaryTerm(row.slot),
          id.bytes,
          id.offset,
          id.length);
      row.forgetValues();
    }
    if (spare != null) {
      spare.forgetValues();
    }
  }

  private static void write(SortValue value, AnswerWriter out) {
    String text = value.text();
    if (text == null) {
      out.sortNumber(value.number());
    } else {
      byte[] utf8 = text.getBytes(UTF_8);
      out.sortText(utf8, 0, utf8.length);
    }
  }
}
