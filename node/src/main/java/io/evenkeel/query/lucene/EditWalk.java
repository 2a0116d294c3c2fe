package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Finds the sorted terms that are within a few edits of a text, or that start with something which
 * is. It gives what a Levenshtein automaton accepts, without the milliseconds that it takes to
 * build one. Terms that start alike share their rows of the usual table of edits, and are passed
 * over together once a row rules them out. For one thread.
 */
public final class EditWalk {
  /** Hears of the terms in a range of ranks, which are that many edits away. */
  public interface Found {
    void terms(int from, int to, int edits);
  }

  private enum Ending {
    NONE,
    ANY,
    /** Any, but the first unit after the fixed ones must not be the text's. */
    ANY_IF_NEXT_DIFFERS
  }

  private final boolean inBytes;
  private final int edits;
  private final boolean transpositions;
  private final Ending ending;
  private final BytesRef fixed;

  /** The text's units after the fixed ones. A unit is a byte, or a character's bytes in an int. */
  private final int[] rest;

  /** The units of the terms at hand, after the fixed ones. */
  private final int[] path;

  /** By the lengths of a start of the path and one of the rest, their edits, or any more. */
  private final byte[][] rows;

  private EditWalk(
      String text, boolean inBytes, int shared, int edits, boolean transpositions, Ending ending) {
    this.inBytes = inBytes;
    this.edits = edits;
    this.transpositions = transpositions;
    this.ending = ending;
    var bytes = new BytesRef(text);
    int at = 0;
    for (int i = 0; i < shared && at < bytes.length; i++) {
      at += width(bytes, at);
    }
    fixed = new BytesRef(bytes.bytes, 0, at);
    int[] units = new int[bytes.length];
    int count = 0;
    for (; at < bytes.length; at += width(bytes, at)) {
      units[count++] = unit(bytes, at);
    }
    rest = Arrays.copyOf(units, count);
    path = new int[count + edits + 1];
    rows = new byte[path.length + 1][count + 1];
    for (int i = 0; i < rows.length; i++) {
      for (int j = 0; j <= count; j++) {
        rows[i][j] = (byte) Math.min(Math.abs(i - j), edits + 1);
      }
    }
  }

  public static EditWalk of(NearTerms near) {
    return new EditWalk(
        near.text(),
        false,
        near.prefixLength(),
        near.maxEdits(),
        near.transpositions(),
        Ending.NONE);
  }

  public static EditWalk of(Node.NearPrefix near) {
    return new EditWalk(
        near.text(),
        near.inBytes(),
        near.shared(),
        near.edits(),
        near.transpositions(),
        near.noMore() ? Ending.ANY_IF_NEXT_DIFFERS : Ending.ANY);
  }

  /** Takes terms in byte order, of which each need only be valid until the next is asked for. */
  public void find(int size, IntFunction<BytesRef> terms, Found found) {
    int from = endOf(0, size, rank -> terms.apply(rank).compareTo(fixed) < 0);
    int to = endOf(from, size, rank -> StringHelper.startsWith(terms.apply(rank), fixed));
    visit(terms, from, to, fixed.length, 0, found);
  }

  /** Takes terms that share so many bytes, which end in so many units of the path. */
  private void visit(
      IntFunction<BytesRef> terms, int from, int to, int bytes, int depth, Found found) {
    int distance = rows[depth][rest.length];
    boolean nextDiffers = depth == 0 && ending == Ending.ANY_IF_NEXT_DIFFERS;
    if (distance <= edits && ending != Ending.NONE && !nextDiffers) {
      found.terms(from, to, distance);
      return;
    }
    for (int first = from, end; first < to; first = end) {
      BytesRef term = terms.apply(first);
      if (term.length == bytes) {
        end = first + 1;
        if (distance <= edits) {
          found.terms(first, end, distance);
        }
        continue;
      }
      int unit = unit(term, bytes);
      int width = width(term, bytes);
      end = endOf(first + 1, to, rank -> unit(terms.apply(rank), bytes) == unit);
      if (!(nextDiffers && unit == rest[0]) && extend(depth, unit)) {
        visit(terms, first, end, bytes + width, depth + 1, found);
      }
    }
  }

  /** Adds a unit to the path, and says whether some ending could still bring it near enough. */
  private boolean extend(int depth, int unit) {
    path[depth] = unit;
    byte[] above = rows[depth];
    byte[] row = rows[depth + 1];
    int least = row[0];
    // The cells further from the diagonal are always too many, as they were filled in.
    int last = Math.min(rest.length, depth + 1 + edits);
    for (int j = Math.max(1, depth + 1 - edits); j <= last; j++) {
      int cell = above[j - 1] + (rest[j - 1] == unit ? 0 : 1);
      cell = Math.min(cell, 1 + Math.min(above[j], row[j - 1]));
      if (transpositions
          && depth > 0
          && j > 1
          && rest[j - 2] == unit
          && rest[j - 1] == path[depth - 1]) {
        cell = Math.min(cell, 1 + rows[depth - 1][j - 2]);
      }
      row[j] = (byte) Math.min(cell, edits + 1);
      least = Math.min(least, cell);
    }
    return least <= edits;
  }

  private int width(BytesRef term, int at) {
    int leadingOnes = Integer.numberOfLeadingZeros(~(term.bytes[term.offset + at] << 24));
    return inBytes ? 1 : Math.clamp(leadingOnes, 1, Math.min(Integer.BYTES, term.length - at));
  }

  private int unit(BytesRef term, int at) {
    int unit = 0;
    for (int i = at, end = at + width(term, at); i < end; i++) {
      unit = unit << Byte.SIZE | (term.bytes[term.offset + i] & 0xff);
    }
    return unit;
  }

  /** The first rank that fails a test which only some first ranks pass. It is mostly near. */
  private static int endOf(int from, int to, IntPredicate passes) {
    int low = from;
    int high = from;
    for (int step = 1; high < to && passes.test(high); step *= 2) {
      low = high + 1;
      high = Math.min(to, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
