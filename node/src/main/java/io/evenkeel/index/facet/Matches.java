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
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A set of listings, as a set of slots for each segment that has some. */
public final class Matches {
  private static final int FEWEST_WORTH_KNOWING = 256;

  // What a thread keeps between searches.
  private static final int MOST_SPARE_PARTS = 64;
  private static final int MOST_SPARE_SLOTS = 2 * Segment.MAX_SLOTS;

  /** About how many keywords are read at once, where listings have many each. */
  private static final int KEYWORDS_AT_ONCE = 1 << 17;

  /** One segment's matches. They are listed when a facet first asks. */
  static final class Part {
    private final SlotLists lists;
    private @Nullable Segment segment;
    private Slots set;
    private int size;
    private int[] own = {};
    private int @Nullable [] listed;
    private @Nullable Part others;
    private @Nullable KnownCounts known;
    private @Nullable Part unmatched;
    private boolean unmatchedListed;
    private boolean othersListed;
    private final List<JointCounter.Counted> counted = new ArrayList<>(0);

    private Part(Slots set, SlotLists lists) {
      this.lists = lists;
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

    /** The first {@link #size} are the matches. It is valid until another part is asked. */
    int[] slots() {
      int[] slots = listed;
      if (slots == null) {
        if (lists.mayOwn(size)) {
          own = ArrayUtil.growNoCopy(own, size + Slots.LIST_SPARE);
          slots = own;
        } else {
          slots = lists.lendTo(this);
        }
        int end = 0;
        for (long runs = set.runs; runs != 0; runs &= runs - 1) {
          end = set.list(Slots.lowest(runs), slots, end);
        }
        listed = slots;
      }
      return slots;
    }

    void forgetList() {
      listed = null;
    }

    /** For how many of its slots at a time to read a field's keywords. */
    int stepFor(TermField field) {
      if (field.isColumn()) {
        return Slots.RUN;
      }
      TermField.Totals totals = field.totals();
      return Math.clamp(
          (long) KEYWORDS_AT_ONCE * totals.listings() / Math.max(1, totals.tokens()), 1, Slots.RUN);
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

    private Part orNew(@Nullable Part part) {
      return part != null ? part : new Part(new Slots(Segment.MAX_SLOTS), lists);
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
      listed = null;
      othersListed = false;
      unmatchedListed = false;
    }

    /** Keeps its arrays within room for that many slots, and returns the room that is left. */
    private int trim(int room) {
      if (own.length > room) {
        own = new int[0];
        listed = null;
      }
      int left = others == null ? room - own.length : others.trim(room - own.length);
      return unmatched == null ? left : unmatched.trim(left);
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

  private final SlotLists lists;
  private int size;

  /** For one thread's searches. */
  public Matches() {
    this(new SlotLists());
  }

  private Matches(SlotLists lists) {
    this.lists = lists;
  }

  /** Another set of the same search, which is empty. */
  Matches another() {
    return new Matches(lists);
  }

  /** Every listing that the search sees. */
  Matches all(List<ShownSegment> segments) {
    var all = another();
    segments.forEach(shown -> all.add(shown.segment(), shown.slots(), shown.slots().count()));
    return all;
  }

  public void clear() {
    while (!parts.isEmpty()) {
      Part part = parts.removeLast();
      part.end();
      if (parts.size() < MOST_SPARE_PARTS) {
        spare.add(part);
      }
    }
    if (lists.clear()) {
      int room = MOST_SPARE_SLOTS;
      for (int i = spare.size() - 1; i >= 0; i--) {
        room = spare.get(i).trim(room);
      }
    }
    size = 0;
  }

  /** Takes a segment's slots, which are that many, and must stay as they are. */
  public void add(Segment segment, Slots matches, int count) {
    add(segment, matches, count, null);
  }

  /** The same for slots that are all in a set whose counts may be known. */
  public void add(Segment segment, Slots matches, int count, @Nullable KnownCounts known) {
    Part part = spare.isEmpty() ? new Part(matches, lists) : spare.removeLast();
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
    var passed = another();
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
