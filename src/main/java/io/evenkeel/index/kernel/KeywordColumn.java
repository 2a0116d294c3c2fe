package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.ObjectIntHashMap;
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

  /** Counting by bitmap costs about this many words for the price of one slot. */
  private static final int WORDS_PER_SLOT = 4;

  record Of(String field) implements Source<KeywordColumn> {
    @Override
    public KeywordColumn create(Edition edition) throws IOException, Declined {
      for (LeafReaderContext leaf : edition.reader().leaves()) {
        if (DocValues.getSortedSet(leaf.reader(), field).getValueCount() >= MAX_VALUES / 2) {
          throw new Declined("too many values");
        }
      }
      var column = new KeywordColumn(edition.table());
      SortedSetDocValues all = MultiDocValues.getSortedSetValues(edition.reader(), field);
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
      int bitmaps = 1 + Math.min(column.codeLimit, MAX_BITMAPS);
      return 6L * column.single.length + 8L * bitmaps * column.hasSeveral.length + column.moreBytes;
    }
  }

  private final char[] single;
  private final long[] hasSeveral;
  private final long[][] bitmaps = new long[MAX_BITMAPS][];
  private final ObjectIntHashMap<String> codes = new ObjectIntHashMap<>();
  private volatile char[][] several = new char[0][];
  private volatile String[] values = new String[1];
  private volatile int codeLimit;
  private int ordered;
  private long moreBytes;

  private KeywordColumn(Table table) {
    single = new char[table.capacity()];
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
      if (all[i] > 0 && all[i] < MAX_BITMAPS) {
        Words.set(bitmaps[all[i]], slot);
      }
    }
    if (all.length == 1) {
      single[slot] = all[0];
      return;
    }
    if (several.length == 0) {
      several = new char[single.length][];
    }
    several[slot] = all;
    Words.set(hasSeveral, slot);
    moreBytes += 16 + 2L * all.length;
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
      if (code < MAX_BITMAPS) {
        bitmaps[code] = new long[hasSeveral.length];
      }
    }
    return (char) code;
  }

  /** Above every code. */
  int codeLimit() throws Declined {
    int limit = codeLimit;
    if (limit > MAX_VALUES) {
      throw new Declined("too many values");
    }
    return limit;
  }

  String value(int code) {
    return values[code];
  }

  int compareValues(int a, int b) {
    return a < ordered && b < ordered ? a - b : SortValue.compareText(value(a), value(b));
  }

  /** How many of the matches have each of the codes from 1 up to the limit. */
  int[] count(Matches matches, int limit, Scratch scratch) {
    int[] counts = scratch.ints(limit);
    Window window = matches.window();
    if (limit <= MAX_BITMAPS && limit * window.size() < WORDS_PER_SLOT * matches.count()) {
      for (int code = 1; code < limit; code++) {
        counts[code] = window.countBoth(matches.positions(), bitmaps[code]);
      }
      return counts;
    }
    Arrays.fill(counts, 0, limit, 0);
    int[] slots = matches.slots();
    for (int i = 0; i < matches.count(); i++) {
      counts[single[slots[i]]]++;
    }
    char[][] lists = several;
    for (int i = 0; lists.length > 0 && i < matches.count(); i++) {
      if (Words.get(hasSeveral, slots[i])) {
        for (char code : lists[slots[i]]) {
          counts[code]++;
        }
      }
    }
    return counts;
  }
}
