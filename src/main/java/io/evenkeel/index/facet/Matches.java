package io.evenkeel.index.facet;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** A set of listings, as a list of slots for each segment that has some. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
public final class Matches {
  /** One segment's slots are those from {@code from} up to {@code to}. */
  record Part(Segment segment, int from, int to) {}

  private final List<Part> parts = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Slots> copies = new ArrayList<>(0);
  private int[] slots = {};
  private int size;
  private int listed;

  /** The slots in one run. */
  record Piece(Segment segment, int run, Slots slots) {}

  /** Every listing that a search sees. */
  static Matches all(List<ShownSegment> segments) {
    var all = new Matches();
    var room = new Slots();
    for (ShownSegment shown : segments) {
      for (long runs = shown.runs(); runs != 0; runs &= runs - 1) {
        int run = Long.numberOfTrailingZeros(runs);
        Slots slots = shown.run(run, room);
        if (!slots.isEmpty()) {
          all.addCopy(shown.segment(), run, slots, slots.count());
        }
      }
    }
    return all;
  }

  public void clear() {
    parts.clear();
    pieces.clear();
    size = 0;
    listed = 0;
  }

  /** Takes the next run's slots, which are that many. */
  public void addCopy(Segment segment, int run, Slots matches, int count) {
    if (pieces.size() == copies.size()) {
      copies.add(new Slots());
    }
    Slots copy = copies.get(pieces.size());
    copy.set(matches);
    add(segment, run, copy, count);
  }

  private void add(Segment segment, int run, Slots matches, int count) {
    pieces.add(new Piece(segment, run, matches));
    size += count;
  }

  int size() {
    return size;
  }

  /** The slots are listed when this is first called, since a filter's bucket needs only a count. */
  List<Part> parts() {
    if (listed < size) {
      slots = ArrayUtil.growNoCopy(slots, size + Slots.LIST_SPARE);
      for (Piece piece : pieces) {
        boolean continues = !parts.isEmpty() && parts.getLast().segment == piece.segment;
        int from = continues ? parts.removeLast().from : listed;
        listed = piece.slots.list(piece.run, slots, listed);
        parts.add(new Part(piece.segment, from, listed));
      }
    }
    return parts;
  }

  /** In order of segment and then of run. */
  List<Piece> pieces() {
    return pieces;
  }

  /** What {@link #parts} point into. */
  int[] slots() {
    return slots;
  }

  /** Those that pass a filter, in sets taken from the scratch. */
  Matches passing(Node filter, Compiler compiler, Scratch scratch) {
    var passed = new Matches();
    Segment segment = null;
    Clause clause = null;
    int steps = 0;
    for (Piece piece : pieces) {
      if (clause == null || piece.segment != segment) {
        segment = piece.segment;
        clause = compiler.compile(filter, segment, false);
        steps = compiler.takeSteps();
      }
      if ((clause.runs >>> piece.run & 1) != 0) {
        Slots out = scratch.sets.take();
        scratch.budget.spend(steps);
        clause.match(piece.run, piece.slots, out);
        if (!out.isEmpty()) {
          passed.add(segment, piece.run, out, out.count());
        }
      }
    }
    return passed;
  }
}
