package io.evenkeel.index.match;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import java.util.List;

/**
 * The slots that hold a nested object which a query matches. The query is bound to one part of the
 * objects at a time, and their scores are gathered at once, so its working memory does not grow
 * with the number of parts.
 */
final class NestedClause extends Clause {
  /**
   * A radius rules out most objects unread, so it is quicker asked about all than about the objects
   * of any but the fewest candidates. Other queries cost in proportion to their matches.
   */
  private static final int FEWER_FOR_A_RADIUS = 16;

  private final Node.Nested node;
  private final List<Children> parts;
  private final boolean scored;
  private final Compiler compiler;
  private final Scratch scratch;
  private final SlotValues scores = new SlotValues();

  private NestedClause(
      Node.Nested node, List<Children> parts, boolean scored, Compiler compiler, Scratch scratch) {
    super(scored ? ASKS_LUCENE : READS_SOME_VALUES, scored ? Float.POSITIVE_INFINITY : 0);
    this.node = node;
    this.parts = parts;
    this.scored = scored;
    this.compiler = compiler;
    this.scratch = scratch;
  }

  static Clause of(
      Node.Nested node, Segment in, boolean scored, Compiler compiler, Scratch scratch) {
    List<Children> parts = Children.under(in, node.paths());
    return parts.isEmpty()
        ? NONE
        : new NestedClause(
            node, parts, scored && node.mode() != Node.Nested.Mode.NONE, compiler, scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    var mark = scratch.mark();
    Slots holders = scratch.sets.take();
    Slots objects = scratch.sets.take();
    Batch batch = scratch.batches.take();
    var scoresByHolder = new LongArrayList(0);
    int candidates = in.count();
    int weight = hasRadius(node.query()) ? FEWER_FOR_A_RADIUS : 1;
    holders.clear();
    for (Children part : parts) {
      var partMark = scratch.mark();
      Clause query = compiler.compile(node.query(), part.segment(), scored);
      if (part.isQuickToFollow(weight * candidates)) {
        part.select(in, candidates, objects, batch);
        query.match(objects, objects);
      } else {
        query.match(part.all(), objects);
        part.keep(objects, in, objects);
      }
      scratch.budget.spend(part.segment().size() / Long.SIZE);
      part.addParents(objects, holders, batch);
      if (scored) {
        score(query, part, objects, batch, scoresByHolder);
      }
      scratch.release(partMark);
    }
    if (scored) {
      combine(scoresByHolder, holders, batch);
    }
    out.set(holders);
    scratch.release(mark);
  }

  private static boolean hasRadius(Node query) {
    return switch (query) {
      case Node.Distance _ -> true;
      case Node.Constant n -> hasRadius(n.filter());
      case Node.Bool n ->
          n.filter().stream().anyMatch(NestedClause::hasRadius)
              || n.must().stream().anyMatch(NestedClause::hasRadius);
      default -> false;
    };
  }

  /** Adds a long for each object: its holder's slot above the bits of its score. */
  private void score(Clause query, Children part, Slots objects, Batch batch, LongArrayList out) {
    float[] each = scratch.floats.take();
    for (long runs = objects.runs; runs != 0; ) {
      runs = batch.fill(objects, runs);
      query.score(batch.slots, batch.count, each);
      for (int i = 0; i < batch.count; i++) {
        out.add((long) part.parent(batch.slots[i]) << 32 | Float.floatToRawIntBits(each[i]));
      }
    }
  }

  /**
   * Works out each holder's score, in doubles as Lucene does. A holder's place is its rank among
   * them.
   */
  private void combine(LongArrayList scoresByHolder, Slots holders, Batch batch) {
    int[] before = scratch.ints.take(); // For each word, how many holders are in lower ones.
    int count = 0;
    for (long runs = holders.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      for (long words = holders.summaries[run]; words != 0; words &= words - 1) {
        int word = (run << 6) + Slots.lowest(words);
        before[word] = count;
        count += Long.bitCount(holders.words[word]);
      }
    }
    double[] totals = new double[count];
    int[] objects = new int[count];
    for (int i = 0; i < scoresByHolder.size(); i++) {
      int slot = (int) (scoresByHolder.buffer[i] >>> 32);
      float score = Float.intBitsToFloat((int) scoresByHolder.buffer[i]);
      int place = before[slot >>> 6] + Long.bitCount(holders.words[slot >>> 6] & ~(-1L << slot));
      totals[place] = objects[place]++ == 0 ? score : combine(totals[place], score);
    }
    int[] bits = scratch.ints.take();
    int place = 0;
    for (long runs = holders.runs; runs != 0; ) {
      runs = batch.fill(holders, runs);
      for (int i = 0; i < batch.count; i++, place++) {
        int divisor = node.mode() == Node.Nested.Mode.AVG ? objects[place] : 1;
        bits[i] =
            Float.floatToRawIntBits((float) Math.min(Float.MAX_VALUE, totals[place] / divisor));
      }
      scores.add(batch.slots, bits, batch.count);
    }
  }

  private double combine(double soFar, float score) {
    return switch (node.mode()) {
      case MAX -> Math.max(soFar, score);
      case MIN -> Math.min(soFar, score);
      case AVG, SUM, NONE -> soFar + score;
    };
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (scored) {
      scores.read(slots, count, out, scratch);
    } else {
      super.score(slots, count, out);
    }
  }
}
