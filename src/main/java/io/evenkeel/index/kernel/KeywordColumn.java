package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.ObjectIntHashMap;
import io.evenkeel.index.lucene.TermBuckets;
import io.evenkeel.query.plan.SortValue;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;

/**
 * A keyword field, for facets. Each value has a <em>code</em>, from 1 on; 0 stands for no value or
 * several. The values that there were at the start have codes in their own order.
 */
final class KeywordColumn {
  private static final int MAX_VALUES = Character.MAX_VALUE;
  private static final int MAX_BITMAPS = 64;

  // Counting by bitmap costs about this many words for the price of one slot, and each bitmap as
  // much again as that many words if the window has gaps.
  private static final int WORDS_PER_SLOT = 4;
  private static final int WORDS_PER_GAPPED_BITMAP = 1_000;

  record Of(String field) implements Source<KeywordColumn> {
    @Override
    public KeywordColumn create(Edition edition) throws IOException, Declined {
      for (LeafReaderContext leaf : edition.reader().leaves()) {
        if (DocValues.getSortedSet(leaf.reader(), field).getValueCount() >= MAX_VALUES / 2) {
          throw new Declined("too many values");
        }
      }
      SortedSetDocValues all = MultiDocValues.getSortedSetValues(edition.reader(), field);
      var column = new KeywordColumn(edition.table(), all == null ? 0 : all.getValueCount());
      if (all != null) {
        column.codes(all);
      }
      column.ordered = column.codes.size() + 1;
      return extend(column, Extent.NOTHING, edition);
    }

    @Override
    public KeywordColumn extend(KeywordColumn column, Extent covered, Edition edition)
        throws IOException, Declined {
      edition.readFrom(
          covered.nextSerial(),
          (segment, firstDoc, slots) -> {
            SortedSetDocValues values = DocValues.getSortedSet(segment.reader(), field);
            // Looking a value up unpacks a block of them, so for many it is quicker to read all.
            boolean many = 16L * (slots.slots().length - firstDoc) > values.getValueCount();
            char[] known =
                many ? column.codes(values) : new char[Math.toIntExact(values.getValueCount())];
            Edition.SlotSink sink = slot -> column.read(slot, values, known);
            Edition.forEachSlot(values, firstDoc, slots, covered.size(), sink);
          });
      column.codeLimit = column.codes.size() + 1;
      return column;
    }

    @Override
    public long bytes(KeywordColumn column) {
      return column.single.bytes() + 8L * column.hasSeveral.length + column.moreBytes;
    }
  }

  private volatile Codes single;
  private final long[] hasSeveral;
  private final long[][] bitmaps;
  private final ObjectIntHashMap<String> codes = new ObjectIntHashMap<>();
  private volatile char[][] several = new char[0][];
  private volatile String[] values = new String[1];
  private volatile int codeLimit;
  private int ordered;
  private long moreBytes;

  private KeywordColumn(Table table, long values) {
    bitmaps = new long[values < MAX_BITMAPS ? MAX_BITMAPS : 0][];
    single = Codes.forSlots(table.capacity());
    hasSeveral = new long[table.words()];
  }

  private void read(int slot, SortedSetDocValues docValues, char[] known) throws IOException {
    char[] all = new char[docValues.docValueCount()];
    for (int i = 0; i < all.length; i++) {
      int ordinal = (int) docValues.nextOrd();
      if (known[ordinal] == 0) {
        known[ordinal] = code(docValues.lookupOrd(ordinal).utf8ToString());
      }
      all[i] = known[ordinal];
      if (all[i] > 0 && all[i] < bitmaps.length) {
        Words.set(bitmaps[all[i]], slot);
      }
    }
    if (all.length == 1) {
      if (!single.fits(all[0])) {
        single = single.widenedFor(all[0]);
      }
      single.set(slot, all[0]);
      return;
    }
    if (several.length == 0) {
      several = new char[single.capacity()][];
    }
    several[slot] = all;
    Words.set(hasSeveral, slot);
    moreBytes += 20 + 2L * all.length;
  }

  /** The code of each ordinal. */
  private char[] codes(SortedSetDocValues docValues) throws IOException {
    char[] byOrdinal = new char[Math.toIntExact(docValues.getValueCount())];
    for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
      byOrdinal[ordinal] = code(docValues.lookupOrd(ordinal).utf8ToString());
    }
    return byOrdinal;
  }

  /** The value's code, or 0 once the column has overflowed. */
  private char code(String value) {
    int code = codes.get(value);
    if (code == 0 && codes.size() < MAX_VALUES) {
      code = codes.size() + 1;
      codes.put(value, code);
      String[] grown = ArrayUtil.grow(values, code + 1);
      grown[code] = value;
      values = grown;
      moreBytes += 60 + value.length();
      if (code < bitmaps.length) {
        bitmaps[code] = new long[hasSeveral.length];
        moreBytes += 8L * hasSeveral.length;
      }
    }
    return (char) code;
  }

  private String value(int code) {
    return values[code];
  }

  private int compareValues(int a, int b) {
    return a < ordered && b < ordered ? a - b : SortValue.compareText(value(a), value(b));
  }

  /** How many of the matches have each value, by code. */
  TermBuckets count(Matches matches) throws Declined {
    int limit = codeLimit;
    if (limit > MAX_VALUES) {
      throw new Declined("too many values");
    }
    int[] counts = matches.scratch().ints(limit);
    int[] filled = matches.scratch().ints(limit + 1);
    Window window = matches.window();
    int words = window.isPrefix() ? window.size() : 2 * window.size() + WORDS_PER_GAPPED_BITMAP;
    int size;
    if (limit <= bitmaps.length && limit * words < WORDS_PER_SLOT * matches.count()) {
      for (int code = 1; code < limit; code++) {
        counts[code] = window.countBoth(matches.positions(), bitmaps[code]);
      }
      size = TermBuckets.listFilled(counts, 1, limit, filled);
    } else if (matches.count() < limit / 2 && several.length == 0) {
      size = countFew(matches.slots(), matches.count(), counts, filled);
    } else {
      Arrays.fill(counts, 0, limit, 0);
      countMany(matches.slots(), matches.count(), counts);
      size = TermBuckets.listFilled(counts, 1, limit, filled);
    }
    return new TermBuckets(counts, filled, size, this::value, this::compareValues);
  }

  /** Writes only the counts of the codes that it lists, and returns how many those are. */
  private int countFew(int[] slots, int count, int[] counts, int[] filled) {
    Codes codes = single;
    for (int i = 0; i < count; i++) {
      filled[i] = codes.get(slots[i]);
      counts[filled[i]] = 0;
    }
    counts[0] = 1; // So that it is never listed.
    int size = 0;
    for (int i = 0; i < count; i++) {
      int code = filled[i];
      filled[size] = code;
      size += (counts[code]++ - 1) >>> 31;
    }
    return size;
  }

  private void countMany(int[] slots, int count, int[] counts) {
    Codes codes = single;
    for (int i = 0; i < count; i++) {
      counts[codes.get(slots[i])]++;
    }
    char[][] lists = several;
    for (int i = 0; lists.length > 0 && i < count; i++) {
      if (Words.get(hasSeveral, slots[i])) {
        for (char code : lists[slots[i]]) {
          counts[code]++;
        }
      }
    }
  }
}
