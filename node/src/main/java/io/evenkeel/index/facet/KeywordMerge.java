package io.evenkeel.index.facet;

import com.carrotsearch.hppc.sorting.IndirectSort;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.result.FacetValue;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;

/**
 * Adds up the counts of segments that have too many keywords of their own to be counted under one
 * numbering. It keeps each segment's counts in about a byte for each keyword, and merges them by
 * their spellings. A key is a keyword's number, after those of all earlier segments.
 */
final class KeywordMerge implements OrderedBuckets {
  private static final int NANOS_PER_KEYWORD = 200;

  /** One segment's counts, in the order of their keywords. */
  private static final class Cursor {
    private final TermField field;
    private final int firstKey;
    private final ByteReader counts;
    private final BytesRefBuilder buffer = new BytesRefBuilder();
    private BytesRef keyword = buffer.get();
    private int number;
    private int count;

    Cursor(TermField field, int firstKey, byte[] counts) {
      this.field = field;
      this.firstKey = firstKey;
      this.counts = new ByteReader(counts);
    }

    boolean advance() {
      if (counts.remaining() == 0) {
        return false;
      }
      long head = counts.readUnsigned();
      number += (int) BitUtil.zigZagDecode(head >>> 1);
      count = (head & 1) == 0 ? 1 : (int) counts.readUnsigned();
      keyword =
          field.isNumberedInOrder() ? field.termAt(number, buffer) : field.term(number, buffer);
      return true;
    }
  }

  private final Scratch scratch;
  private final List<Cursor> cursors = new ArrayList<>();
  private final TreeMap<Integer, TermField> byFirstKey = new TreeMap<>();
  private final ByteWriter written = new ByteWriter();
  private int nextKey;
  private int lastNumber;
  private long keywords;
  private long heldBytes;

  KeywordMerge(Scratch scratch) {
    this.scratch = scratch;
    written.meterWith(this::hold);
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    scratch.hold(bytes);
  }

  /** Takes a segment's counts out of the tally. */
  void add(TermField field, OrdinalCounts tally) {
    written.clear();
    lastNumber = 0;
    if (field.isNumberedInOrder()) {
      tally.drainTo(this::write);
    } else {
      for (int i : inOrder(field, tally.drain(), tally.numbers)) {
        write(tally.numbers[i], tally.counts[i]);
      }
    }
    scratch.budget.expectNanos(NANOS_PER_KEYWORD * keywords);
    hold(written.size());
    cursors.add(new Cursor(field, nextKey, written.toByteArray()));
    byFirstKey.put(nextKey, field);
    nextKey = Math.addExact(nextKey, field.size());
  }

  private int[] inOrder(TermField field, int size, int[] numbers) {
    var one = new BytesRefBuilder();
    var other = new BytesRefBuilder();
    return IndirectSort.mergesort(
        0,
        size,
        (a, b) -> {
          scratch.budget.spend(1);
          return field.term(numbers[a], one).compareTo(field.term(numbers[b], other));
        });
  }

  private void write(int number, int count) {
    written.writeUnsigned(
        BitUtil.zigZagEncode((long) number - lastNumber) << 1 | (count > 1 ? 1 : 0));
    if (count > 1) {
      written.writeUnsigned(count);
    }
    lastNumber = number;
    keywords++;
  }

  @Override
  public void forEach(Sink sink) {
    var queue =
        new PriorityQueue<Cursor>(cursors.size()) {
          @Override
          protected boolean lessThan(Cursor a, Cursor b) {
            return a.keyword.compareTo(b.keyword) < 0;
          }
        };
    for (Cursor cursor : cursors) {
      if (cursor.advance()) {
        queue.add(cursor);
      }
    }
    var keyword = new BytesRefBuilder();
    while (queue.size() > 0) {
      keyword.copyBytes(queue.top().keyword);
      int key = queue.top().firstKey + queue.top().number;
      int count = 0;
      do {
        scratch.budget.spend(2 + keyword.length() / Long.SIZE);
        count += queue.top().count;
        if (queue.top().advance()) {
          queue.updateTop();
        } else {
          queue.pop();
        }
      } while (queue.size() > 0 && queue.top().keyword.bytesEquals(keyword.get()));
      sink.accept(key, count);
    }
    cursors.clear();
    hold(-heldBytes);
  }

  @Override
  public FacetValue valueOf(int key) {
    Map.Entry<Integer, TermField> from = Objects.requireNonNull(byFirstKey.floorEntry(key));
    return KeywordNotes.read(from.getValue(), key - from.getKey());
  }
}
