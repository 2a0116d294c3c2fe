package io.evenkeel.index.facet;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.SmallFacet;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A set of listings, as a set of slots for each segment that has some. */
public final class Matches {
  private static final int FEWEST_WORTH_KNOWING = 256;

  /** One segment's matches. They are listed when a facet first asks. */
  static final class Part {
    private @Nullable Segment segment;
    private Slots set;
    private int size;
    private int[] slots = {};
    private @Nullable Part others;
    private @Nullable KnownCounts known;
    private @Nullable Part unmatched;
    private boolean unmatchedListed;
    private boolean slotsListed;
    private boolean othersListed;
    private final List<JointCounter.Counted> counted = new ArrayList<>(0);

    private Part(Slots set) {
      this.set = set;
    }

    Segment segment() {
      return requireNonNull(segment);
    }

    Slots set() {
      return set;
    }

    int size() {
      return size;
    }

    /** Room for its counts in the segment's nth joint column. */
    JointCounter.Counted counted(int column) {
      while (counted.size() <= column) {
        counted.add(new JointCounter.Counted());
      }
      return counted.get(column);
    }

    /** Whether it is quicker to count the segment's other slots, and take them from its totals. */
    boolean isMostOfSegment() {
      return size > Slots.RUN / 4 + segment().size() / 2 && !segment().isGrowing();
    }

    /** The first {@link #size} are the matches. */
    int[] slots() {
      if (!slotsListed) {
        slots = ArrayUtil.growNoCopy(slots, size + Slots.LIST_SPARE);
        int end = 0;
        for (long runs = set.runs; runs != 0; runs &= runs - 1) {
          end = set.list(Slots.lowest(runs), slots, end);
        }
        slotsListed = true;
      }
      return slots;
    }

    /** Whether its words have two matches each or more, on average. */
    boolean isCrowded() {
      int words = 0;
      for (long runs = set.runs; runs != 0; runs &= runs - 1) {
        words += Long.bitCount(set.summaries[Slots.lowest(runs)]);
      }
      return size >= 2 * words;
    }

    /** All the segment's other slots, dead ones too. */
    Part others() {
      if (!othersListed) {
        others = orNew(others);
        others.set.setBelow(segment().size());
        others.takeAllBut(this, segment().size());
        othersListed = true;
      }
      return requireNonNull(others);
    }

    /** The counts of a set that it is most of, if they are known or can be kept. */
    @Nullable KnownCounts known(SmallFacet.Key facet) {
      return known != null && (known.hasRoom() || known.find(facet) != null) ? known : null;
    }

    /** The slots of that set which are not matches. */
    Part unmatched() {
      if (!unmatchedListed) {
        PackedSlots all = requireNonNull(known).slots;
        unmatched = orNew(unmatched);
        all.copyTo(unmatched.set);
        unmatched.takeAllBut(this, all.count());
        unmatchedListed = true;
      }
      return requireNonNull(unmatched);
    }

    private static Part orNew(@Nullable Part part) {
      return part != null ? part : new Part(new Slots(Segment.MAX_SLOTS));
    }

    /** Takes a part's slots out of its own set, which has them and is of that size. */
    private void takeAllBut(Part part, int count) {
      set.andNot(part.set);
      start(part.segment(), set, count - part.size, null);
    }

    private void start(Segment of, Slots matches, int count, @Nullable KnownCounts counts) {
      segment = of;
      set = matches;
      size = count;
      known = counts;
      slotsListed = false;
      othersListed = false;
      unmatchedListed = false;
    }

    /** A delta would stay on the heap for as long as the part is spare. */
    private void end() {
      segment = null;
      known = null;
      for (int i = 0; i < counted.size(); i++) {
        counted.get(i).column = null;
      }
      if (others != null && others.segment != null) {
        others.end();
      }
      if (unmatched != null && unmatched.segment != null) {
        unmatched.end();
      }
    }
  }

  private final List<Part> parts = new ArrayList<>();

  /** Parts keep their arrays from one search to the next. */
  private final List<Part> spare = new ArrayList<>(0);

  private int size;

  /** Every listing that a search sees. */
  static Matches all(List<ShownSegment> segments) {
    var all = new Matches();
    segments.forEach(shown -> all.add(shown.segment(), shown.slots(), shown.slots().count()));
    return all;
  }

  public void clear() {
    while (!parts.isEmpty()) {
      Part part = parts.removeLast();
      part.end();
      spare.add(part);
    }
    size = 0;
  }

  /** Takes a segment's slots, which are that many, and must stay as they are. */
  public void add(Segment segment, Slots matches, int count) {
    add(segment, matches, count, null);
  }

  /** The same for slots that are all in a set whose counts may be known. */
  public void add(Segment segment, Slots matches, int count, @Nullable KnownCounts known) {
    Part part = spare.isEmpty() ? new Part(matches) : spare.removeLast();
    boolean helps =
        known != null && count >= FEWEST_WORTH_KNOWING && count > known.slots.count() / 3 * 2;
    part.start(segment, matches, count, helps ? known : null);
    parts.add(part);
    size += count;
  }

  int size() {
    return size;
  }

  List<Part> parts() {
    return parts;
  }

  /** Those that pass a filter, in sets taken from the scratch. */
  Matches passing(Node filter, Compiler compiler, Scratch scratch) {
    var passed = new Matches();
    for (Part part : parts) {
      Slots out = scratch.sets.take();
      var mark = scratch.mark();
      Clause clause = compiler.compile(filter, part.segment(), false);
      scratch.budget.spend(Long.bitCount(part.set.runs));
      clause.match(part.set, out);
      scratch.release(mark);
      if (!out.isEmpty()) {
        passed.add(part.segment(), out, out.count());
      }
    }
    return passed;
  }
}
