package io.evenkeel.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;

/** Walks the terms that one field has in the live slots of several segments, in byte order. */
public final class MergedTerms {
  /** Hears of each term. */
  public interface Visitor {
    /** The next term, which is valid only during the call, and how many live slots have it. */
    void term(BytesRef term, int listings);

    /** Says that a segment has the next term under that number. It comes before {@link #term}. */
    default void from(int segment, int number) {}
  }

  /** The sums over the live slots, as in {@link TermField.Totals}. */
  public record Sums(int listings, long tokens) {}

  private static final class Cursor {
    private static final int TOUCHED_AT_ONCE = 128;

    private final int segment;
    private final TermField field;
    private final MemorySegment counts;
    private final BytesRefBuilder buffer = new BytesRefBuilder();
    private BytesRef term = buffer.get();

    /** The first bytes of the term, which settle most comparisons. */
    private long prefix;

    private int rank = -1;
    private int number;

    /** Keeps the compiler from dropping the reads of {@link #touch}. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    Cursor(int segment, TermField field, MemorySegment counts) {
      this.segment = segment;
      this.field = field;
      this.counts = counts;
    }

    int compareTo(Cursor other) {
      int order = Long.compareUnsigned(prefix, other.prefix);
      if (order != 0) {
        return order;
      }
      return term.length <= Long.BYTES || other.term.length <= Long.BYTES
          ? term.length - other.term.length
          : term.compareTo(other.term);
    }

    boolean spells(long otherPrefix, BytesRef other) {
      return prefix == otherPrefix
          && term.length == other.length
          && (term.length <= Long.BYTES || term.bytesEquals(other));
    }

    private void touch(int from, int to) {
      int sum = 0;
      for (int next = from; next < to; next++) {
        sum += count(field.numberAt(next));
      }
      touched += sum;
    }

    int count(int of) {
      return counts.getAtIndex(JAVA_INT, of);
    }

    boolean advance() {
      int size = field.size();
      while (++rank < size) {
        if (rank % TOUCHED_AT_ONCE == 0) {
          touch(rank, Math.min(size, rank + TOUCHED_AT_ONCE));
        }
        number = field.numberAt(rank);
        if (count(number) > 0) {
          term = field.termAt(rank, buffer);
          buffer.grow(Long.BYTES);
          long bytes = (long) BitUtil.VH_BE_LONG.get(buffer.bytes(), 0);
          prefix = term.length < Long.BYTES ? bytes & ~(-1L >>> (Byte.SIZE * term.length)) : bytes;
          return true;
        }
      }
      return false;
    }
  }

  private MergedTerms() {}

  public static Sums visit(List<LiveSegment> segments, String name, Visitor visitor) {
    // Each segment's counts fit the heap, but nothing bounds those of all together.
    try (Arena arena = Arena.ofConfined()) {
      return visit(segments, name, visitor, arena);
    }
  }

  private static Sums visit(List<LiveSegment> segments, String name, Visitor visitor, Arena arena) {
    var cursors =
        new PriorityQueue<Cursor>(segments.size()) {
          @Override
          protected boolean lessThan(Cursor a, Cursor b) {
            return a.compareTo(b) < 0;
          }
        };
    int listings = 0;
    long tokens = 0;
    for (int i = 0; i < segments.size(); i++) {
      TermField field = segments.get(i).segment().terms(name);
      if (field != null) {
        LiveSegment.Counts counts = segments.get(i).count(field);
        listings += counts.listings();
        tokens += counts.tokens();
        var cursor = new Cursor(i, field, arena.allocateFrom(JAVA_INT, counts.byTerm()));
        if (cursor.advance()) {
          cursors.add(cursor);
        }
      }
    }
    var term = new BytesRefBuilder();
    while (cursors.size() > 0) {
      term.copyBytes(cursors.top().term);
      long prefix = cursors.top().prefix;
      int count = 0;
      do {
        Cursor cursor = cursors.top();
        count += cursor.count(cursor.number);
        visitor.from(cursor.segment, cursor.number);
        if (cursor.advance()) {
          cursors.updateTop();
        } else {
          cursors.pop();
        }
      } while (cursors.size() > 0 && cursors.top().spells(prefix, term.get()));
      visitor.term(term.get(), count);
    }
    return new Sums(listings, tokens);
  }
}
