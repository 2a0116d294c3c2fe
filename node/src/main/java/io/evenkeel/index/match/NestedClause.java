package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slots that hold a nested object which a query matches. It keeps nothing from matching: to
 * score a few slots, it asks the query again about their objects alone. So its working memory does
 * not grow with the number of parts.
 */
final class NestedClause extends Clause {
  /**
   * A radius, or a score to reach, rules out most objects unread. Such a query is quicker asked
   * about all than about the objects of any but the fewest candidates. Others cost in proportion to
   * their matches.
   */
  private static final int FEWER_IF_SELECTIVE = 16;

  /** A narrow radius is near fewer than one object in so many. */
  private static final int NARROW = 8;

  /**
   * Hears of the objects in one part that the query, which is given, has just matched. It may use
   * the set up.
   */
  private interface Visitor {
    void visit(Children part, Clause query, Slots objects, Batch batch);
  }

  private final Node.Nested node;
  private final List<Children> parts;
  private final boolean hasRadius;
  private final boolean mayFail;
  private final Compiler compiler;
  private final Scratch scratch;

  private NestedClause(
      Node.Nested node, List<Children> parts, float ceiling, Compiler compiler, Scratch scratch) {
    Node.Distance radius = radius(node.query());
    super(
        Nodes.mayFail(node.query())
            ? MAY_FAIL
            : radius == null ? READS_SOME_VALUES : cost(radius, parts, compiler),
        ceiling);
    hasRadius = radius != null;
    mayFail = Nodes.mayFail(node.query());
    this.node = node;
    this.parts = parts;
    this.compiler = compiler;
    this.scratch = scratch;
  }

  static Clause of(
      Node.Nested node, Segment in, boolean scored, Compiler compiler, Scratch scratch) {
    List<Children> parts = Children.under(in, node.paths());
    float ceiling = 0;
    for (int i = 0; i < parts.size() && scored && node.mode() != Node.Nested.Mode.NONE; i++) {
      var mark = scratch.mark();
      ceiling =
          Math.max(ceiling, compiler.compile(node.query(), parts.get(i).segment(), true).ceiling);
      scratch.release(mark);
    }
    boolean unbounded = ceiling > 0 && node.mode() == Node.Nested.Mode.SUM;
    return parts.isEmpty()
        ? NONE
        : new NestedClause(
            node, parts, unbounded ? Float.POSITIVE_INFINITY : ceiling, compiler, scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    keepHolders(in, out, false, (_, _) -> {});
  }

  /** But for a sum, a slot scores no more than its best object. */
  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    if (!slots.isEmpty() && target > 0 && Float.isFinite(ceiling)) {
      keepHolders(slots, slots, true, (query, objects) -> query.keepReaching(target, objects));
    }
  }

  /**
   * Sets {@code out} to the slots of {@code in} with a matching object that {@code narrowing}
   * leaves.
   */
  private void keepHolders(
      Slots in, Slots out, boolean scored, BiConsumer<Clause, Slots> narrowing) {
    int mark = scratch.sets.mark();
    Slots holders = scratch.sets.take();
    holders.clear();
    int candidates = in.count() * (scored || hasRadius ? FEWER_IF_SELECTIVE : 1);
    forEachPart(
        part -> mayFail || part.isQuickToFollow(candidates) ? in : null,
        scored,
        (part, query, objects, batch) -> {
          narrowing.accept(query, objects);
          part.addParents(objects, holders, batch);
        });
    out.setAnd(in, holders);
    scratch.sets.release(mark);
  }

  /**
   * Runs the query in each part, on the objects of the slots that {@code among} gives, or on all if
   * it gives none.
   */
  private void forEachPart(
      Function<Children, @Nullable Slots> among, boolean scored, Visitor visitor) {
    for (Children part : parts) {
      var mark = scratch.mark();
      Slots objects = scratch.sets.take();
      Batch batch = scratch.batches.take();
      Clause query = compiler.compile(node.query(), part.segment(), scored);
      Slots holders = among.apply(part);
      if (holders != null) {
        part.select(holders, holders.count(), objects, batch);
      }
      query.match(holders == null ? part.all() : objects, objects);
      scratch.budget.spend(part.segment().size() / Long.SIZE);
      if (!objects.isEmpty()) {
        visitor.visit(part, query, objects, batch);
      }
      scratch.release(mark);
    }
  }

  /** One that every match of the query must be within, if there is any. */
  private static Node.@Nullable Distance radius(Node query) {
    return switch (query) {
      case Node.Distance n -> n;
      case Node.Constant n -> radius(n.filter());
      case Node.Bool n ->
          Stream.concat(n.filter().stream(), n.must().stream())
              .map(NestedClause::radius)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      default -> null;
    };
  }

  /** A radius that holds few objects goes before the words, and spares them most of the segment. */
  private static float cost(Node.Distance radius, List<Children> parts, Compiler compiler) {
    Area area = compiler.circle(radius);
    float near = 0;
    float objects = 1;
    for (Children part : parts) {
      NumberField field = part.segment().numbers(radius.field());
      Boxes boxes = field == null ? null : field.boxes();
      if (boxes == null) {
        return READS_SOME_VALUES;
      }
      for (long runs = area.touched(boxes.runs(), 0, part.all().runs);
          runs != 0;
          runs &= runs - 1) {
        near +=
            Long.SIZE
                * Long.bitCount(area.touched(boxes.words(), Slots.lowest(runs) * Boxes.BLOCK, -1));
      }
      objects += part.segment().size();
    }
    return near < objects / NARROW ? near / objects / FEWER_IF_SELECTIVE : READS_SOME_VALUES;
  }

  /** The scores are combined in doubles, as Lucene does. */
  @Override
  public void score(int[] slots, int count, float[] out) {
    if (ceiling == 0) {
      super.score(slots, count, out);
      return;
    }
    var mark = scratch.mark();
    var holders = new ListedSlots(slots, count, scratch);
    double[] totals = new double[count];
    int[] matched = new int[count];
    forEachPart(
        _ -> holders.set,
        true,
        (part, query, objects, batch) -> {
          float[] scores = scratch.floats.take();
          for (long runs = objects.runs; runs != 0; ) {
            runs = batch.fill(objects, runs);
            query.score(batch.slots, batch.count, scores);
            for (int i = 0; i < batch.count; i++) {
              int index = holders.indexOf(part.parent(batch.slots[i]));
              totals[index] = matched[index]++ == 0 ? scores[i] : combine(totals[index], scores[i]);
            }
          }
        });
    for (int i = 0; i < count; i++) {
      int divisor = node.mode() == Node.Nested.Mode.AVG ? matched[i] : 1;
      out[i] = (float) Math.min(Float.MAX_VALUE, totals[i] / divisor);
    }
    scratch.release(mark);
  }

  private double combine(double soFar, float score) {
    return switch (node.mode()) {
      case MAX -> Math.max(soFar, score);
      case MIN -> Math.min(soFar, score);
      case AVG, SUM, NONE -> soFar + score;
    };
  }
}
