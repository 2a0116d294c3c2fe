package io.evenkeel.index.kernel;

import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;

/** Follows which slots of one table are live. It visits only the documents that have changed. */
final class LiveSlots {
  private static final long[] NO_DOCS = {};

  private long[] live;
  private IdentityHashMap<SegmentSlots, long[]> liveDocs = new IdentityHashMap<>();

  LiveSlots(Table table) {
    live = new long[table.words()];
  }

  /** A new bitmap of the reader's live slots. */
  long[] follow(IndexReader reader, List<SegmentSlots> segments) {
    var current = new IdentityHashMap<SegmentSlots, long[]>();
    for (LeafReaderContext leaf : reader.leaves()) {
      current.put(segments.get(leaf.ord), liveDocs(leaf));
    }
    // A merge takes a slot from one segment and gives it to another, which flips it twice.
    live = live.clone();
    liveDocs.forEach(
        (segment, docs) -> flip(segment, docs, current.getOrDefault(segment, NO_DOCS)));
    current.forEach(
        (segment, docs) -> {
          if (!liveDocs.containsKey(segment)) {
            flip(segment, docs, NO_DOCS);
          }
        });
    liveDocs = current;
    return live;
  }

  private static long[] liveDocs(LeafReaderContext leaf) {
    var docs = new FixedBitSet(leaf.reader().maxDoc());
    docs.set(0, docs.length());
    Bits mask = leaf.reader().getLiveDocs();
    if (mask != null) {
      mask.applyMask(docs, 0);
    }
    return docs.getBits();
  }

  private void flip(SegmentSlots segment, long[] docs, long[] except) {
    for (int word = 0; word < docs.length; word++) {
      long changed = word < except.length ? docs[word] & ~except[word] : docs[word];
      for (; changed != 0; changed &= changed - 1) {
        int slot = segment.slots()[Words.lowest(word, changed)];
        live[slot >>> 6] ^= 1L << slot;
      }
    }
  }
}
