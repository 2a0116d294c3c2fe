package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code filter_path} parameter: dotted paths to keep, or with a leading minus to drop. A
 * {@code *} matches within a name, and a {@code **} matches any number of levels.
 *
 * <p>The steps of all paths lie in one list, and a place in the JSON is a set of positions in it.
 * So a field costs at most one look at each step, however the paths overlap.
 */
record FilterPath(List<Step> kept, List<Step> dropped) {
  static final FilterPath NONE = new FilterPath(List.of(), List.of());

  private static final int MAX_STEPS = 1024;

  record Step(Glob name, boolean anyDepth, boolean first, boolean last) {}

  static FilterPath of(List<String> expressions) {
    var kept = new ArrayList<Step>();
    var dropped = new ArrayList<Step>();
    for (String expression : expressions) {
      boolean drops = expression.startsWith("-");
      String[] names = expression.substring(drops ? 1 : 0).split("(?<!\\\\)\\.", -1);
      for (int i = 0; i < names.length; i++) {
        (drops ? dropped : kept)
            .add(
                new Step(
                    new Glob(names[i].replace("\\.", ".")),
                    names[i].equals("**"),
                    i == 0,
                    i == names.length - 1));
      }
    }
    if (kept.size() + dropped.size() > MAX_STEPS) {
      throw ApiException.badRequest("[filter_path] is limited to " + MAX_STEPS + " names in all");
    }
    return new FilterPath(kept, dropped);
  }

  boolean isEmpty() {
    return kept.isEmpty() && dropped.isEmpty();
  }

  /** Wraps a generator so that only what the expressions select reaches it. */
  JsonGenerator wrap(JsonGenerator target) {
    return wrap(wrap(target, kept, true), dropped, false);
  }

  private static JsonGenerator wrap(JsonGenerator target, List<Step> steps, boolean keeps) {
    if (steps.isEmpty()) {
      return target;
    }
    var starts = new BitSet();
    for (int i = 0; i < steps.size(); i++) {
      starts.set(i, steps.get(i).first());
    }
    return new FilteringGeneratorDelegate(
        target, new Place(steps, starts, keeps), TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH, true);
  }

  /** An object in the JSON, with the steps that its fields may match. */
  private static final class Place extends TokenFilter {
    private final List<Step> steps;
    private final BitSet open;
    private final boolean keeps;

    Place(List<Step> steps, BitSet open, boolean keeps) {
      this.steps = steps;
      this.open = open;
      this.keeps = keeps;
      for (int i = open.nextSetBit(0); i >= 0; i = open.nextSetBit(i + 1)) {
        if (steps.get(i).anyDepth() && !steps.get(i).last()) {
          open.set(i + 1); // It may match no level at all.
        }
      }
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      var next = new BitSet();
      for (int i = open.nextSetBit(0); i >= 0; i = open.nextSetBit(i + 1)) {
        Step step = steps.get(i);
        if (step.anyDepth() || step.name().matches(name)) {
          if (step.last()) {
            return keeps ? INCLUDE_ALL : null;
          }
          next.set(step.anyDepth() ? i : i + 1);
        }
      }
      if (next.isEmpty()) {
        return keeps ? null : INCLUDE_ALL;
      }
      return new Place(steps, next, keeps);
    }

    @Override
    protected boolean _includeScalar() {
      return !keeps;
    }
  }
}
