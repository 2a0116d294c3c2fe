package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.Arrays;

/**
 * The slots within a radius that searches keep naming, as they do a city's. Immutable.
 *
 * @param summary a bit for each word that has any
 * @param words just those words, side by side
 */
record Region(long[] summary, long[] words) {
  record Of(Node.Distance radius) implements Source<Region> {
    @Override
    public int usesWithout() {
      return 5;
    }

    @Override
    public Region create(Edition edition) throws IOException, Declined {
      var empty = new Region(new long[Words.toHold(edition.table().words())], new long[0]);
      return extend(empty, Extent.NOTHING, edition);
    }

    @Override
    public Region extend(Region region, Extent covered, Edition edition)
        throws IOException, Declined {
      PointColumn column = edition.deriveForOther(new PointColumn.Of(radius.field()));
      var circle = new Circle(radius);
      Matches added = Matches.added(covered, edition);
      Window near = column.narrow(added.window(), circle, added.scratch());
      long[] summary = region.summary.clone();
      long[] words = Arrays.copyOf(region.words, region.words.length + near.size());
      int count = region.words.length;
      for (int i = 0; i < near.size(); i++) {
        int word = near.words()[i];
        long bits = column.within(circle, word, Words.below(edition.extent().size(), word));
        if (bits != 0) {
          count += Words.get(summary, word) ? 0 : 1;
          words[count - 1] |= bits;
          Words.set(summary, word);
        }
      }
      return new Region(summary, Arrays.copyOf(words, count));
    }

    @Override
    public long bytes(Region region) {
      return (long) Long.BYTES * (region.summary.length + region.words.length);
    }
  }

  Clause clause(Scratch scratch) {
    return new Clause() {
      @Override
      public Window narrow(Window window) {
        long[] both = scratch.longs(window.summarySize());
        Bitmaps.and(summary, window.summary(), both, window.summarySize());
        return Window.of(both, window.summarySize(), scratch.ints(window.size()));
      }

      @Override
      public long[] match(Window window, long[] candidates) {
        long[] out = scratch.longs(window.size());
        int at = 0;
        int first = 0;
        for (int run = 0; run < window.summarySize(); run++) {
          long own = summary[run];
          for (long rest = window.summary()[run]; rest != 0; rest &= rest - 1) {
            long bit = rest & -rest;
            out[at++] = (own & bit) == 0 ? 0 : words[first + Long.bitCount(own & (bit - 1))];
          }
          first += Long.bitCount(own);
        }
        return out;
      }
    };
  }
}
