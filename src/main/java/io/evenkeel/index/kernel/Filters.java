package io.evenkeel.index.kernel;

import java.util.Arrays;
import java.util.List;

/** The clauses that score nothing. */
final class Filters {
  private Filters() {}

  record All() implements Clause {
    @Override
    public long[] match(Window window, long[] candidates) {
      return candidates;
    }
  }

  record Slots(long[] bitmap, Scratch scratch) implements Clause {
    @Override
    public long[] match(Window window, long[] candidates) {
      return window.gather(bitmap, scratch);
    }
  }

  record AnyOf(List<Clause> choices, Scratch scratch) implements Clause {
    @Override
    public Window narrow(Window window) {
      return choices.size() == 1 ? choices.getFirst().narrow(window) : window;
    }

    @Override
    public long[] match(Window window, long[] candidates) {
      if (choices.size() == 1) {
        return choices.getFirst().match(window, candidates);
      }
      long[] out = scratch.longs(window.size());
      Arrays.fill(out, 0, window.size(), 0);
      for (Clause choice : choices) {
        Words.or(out, choice.match(window, candidates), out, window.size());
      }
      return out;
    }
  }

  record Range(NumberColumn.Range range, Scratch scratch) implements Clause {
    @Override
    public boolean readsValues() {
      return true;
    }

    @Override
    public long[] match(Window window, long[] candidates) {
      long[] out = scratch.longs(window.size());
      for (int i = 0; i < window.size(); i++) {
        out[i] = range.within(window.words()[i], candidates[i]);
      }
      return out;
    }
  }

  record Radius(PointColumn column, Circle circle, Scratch scratch) implements Clause {
    @Override
    public boolean readsValues() {
      return true;
    }

    @Override
    public Window narrow(Window window) {
      return column.narrow(window, circle, scratch);
    }

    @Override
    public long[] match(Window window, long[] candidates) {
      long[] out = scratch.longs(window.size());
      column.match(circle, window, candidates, out);
      return out;
    }
  }
}
