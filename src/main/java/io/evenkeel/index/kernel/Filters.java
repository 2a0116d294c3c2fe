package io.evenkeel.index.kernel;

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

  record AnyOf(Clause[] choices, Scratch scratch) implements Clause {
    @Override
    public long[] match(Window window, long[] candidates) {
      long[][] matched = new long[choices.length][];
      for (int i = 0; i < matched.length; i++) {
        matched[i] = choices[i].match(window, candidates);
      }
      return Bitmaps.any(matched, window.size(), scratch);
    }
  }

  record Range(NumberColumn column, long min, long max, Scratch scratch) implements Clause {
    @Override
    public boolean readsValues() {
      return true;
    }

    @Override
    public long[] match(Window window, long[] candidates) {
      return column.inRange(new Matches(window, candidates, scratch), min, max).positions();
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
