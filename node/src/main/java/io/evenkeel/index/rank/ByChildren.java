package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Orders by the least or the greatest value among each slot's nested objects. */
final class ByChildren extends Measure {
  /** Measuring a match costs as much as ruling out this many objects. */
  private static final int MEASURING_COST = 1000;

  /**
   * Some of the objects, those of them that may pass the filter, and how the key is read in them.
   */
  private record Part(Children children, Slots passing, Measure measure, IntPredicate counts) {}

  private final SortKey.Nested key;
  private final List<Part> parts = new ArrayList<>();
  private final Scratch scratch;
  private @Nullable SortValue picked;

  ByChildren(SortKey.Nested key, Segment segment, Clause query, Scratch scratch) {
    this.key = key;
    this.scratch = scratch;
    for (Children children : Children.under(segment, key.paths())) {
      Measure measure = Measure.of(key.key(), children.segment(), query, scratch);
      IntPredicate counts = hasValue(measure, children.segment());
      parts.add(
          Nodes.mayFail(key.filter())
              ? new Part(
                  children, children.all(), measure, counts.and(passesAlone(children.segment())))
              : new Part(children, passing(children), measure, counts));
    }
  }

  /**
   * The set is not the scratch's, because a row may be measured after its segment's search has
   * ended.
   */
  private Slots passing(Children children) {
    if (key.filter() instanceof Node.All) {
      return children.all();
    }
    var passing = new Slots(children.segment().size());
    filter(children.segment(), children.all(), passing);
    scratch.budget.spend(children.segment().size() / Long.SIZE);
    return passing;
  }

  private IntPredicate passesAlone(Segment objects) {
    var alone = new Slots(objects.size());
    return object -> {
      alone.clear();
      alone.add(object >>> 6, 1L << object);
      filter(objects, alone, alone);
      return !alone.isEmpty();
    };
  }

  private void filter(Segment objects, Slots in, Slots out) {
    var mark = scratch.mark();
    new Compiler(scratch).compile(key.filter(), objects, false).match(in, out);
    scratch.release(mark);
  }

  private IntPredicate hasValue(Measure measure, Segment objects) {
    if (measure instanceof ByChildren deeper) {
      return object -> deeper.pick(object) != null;
    }
    NumberField numbers = objects.numbers(key.field());
    TermField keywords = objects.terms(key.field());
    return numbers != null
        ? object -> numbers.start(object) < numbers.end(object)
        : object -> keywords != null && keywords.tokens(object, scratch.tokens).length > 0;
  }

  /** The value of a slot, or null if none of its objects counts. */
  private @Nullable SortValue pick(int slot) {
    picked = null;
    for (Part part : parts) {
      part.children().forEachOf(slot, object -> consider(part, object));
    }
    return picked;
  }

  private void consider(Part part, int object) {
    scratch.budget.spend(1);
    if (part.passing().has(object) != 0 && part.counts().test(object)) {
      var value = new SortValue(part.measure().number(object, 0), part.measure().text(object));
      // The key compares in the order shown, in which the greatest comes first if it descends.
      if (picked == null || key.compare(value, picked) < 0 == (key.useMax() == key.descending())) {
        picked = value;
      }
    }
  }

  @Override
  long number(int slot, float score) {
    return Objects.requireNonNullElse(pick(slot), key.missing()).number();
  }

  @Override
  @Nullable String text(int slot) {
    return key.hasText() ? Objects.requireNonNullElse(pick(slot), key.missing()).text() : null;
  }

  /**
   * A slot's value is one of its objects', so it must have an object that does not sort after the
   * value.
   */
  @Override
  void keepUpTo(SortValue last, Slots matches) {
    long objectCount = parts.stream().mapToLong(part -> part.children().segment().size()).sum();
    if (key.compare(key.missing(), last) <= 0 || matches.count() < objectCount / MEASURING_COST) {
      return;
    }
    var mark = scratch.mark();
    Slots holders = scratch.sets.take();
    Slots objects = scratch.sets.take();
    Batch batch = scratch.batches.take();
    holders.clear();
    for (Part part : parts) {
      objects.set(part.passing());
      part.measure().keepUpTo(last, objects);
      part.children().addParents(objects, holders, batch);
    }
    matches.setAnd(matches, holders);
    scratch.release(mark);
  }

  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    return parts.isEmpty() ? null : parts.getFirst().measure().guess(part, after);
  }
}
