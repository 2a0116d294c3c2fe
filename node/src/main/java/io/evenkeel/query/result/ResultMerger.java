package io.evenkeel.query.result;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Adds up packed aggregation results. It drops no bucket, which keeps merging associative. A
 * bucket's <em>slot</em> is its key's number, or its place if it has no key. Only summaries and
 * nested results make objects.
 */
final class ResultMerger {
  /** By slot, and all zero between results. */
  private long[] counts = new long[64];

  /** The slots whose counts are not zero. */
  private int[] filled = new int[64];

  private int filledCount;

  /** One input's buckets. */
  private int[] slotsRead = new int[64];

  private long[] countsRead = new long[64];
  private Cursor[] active = new Cursor[0];

  /** Merges the results within buckets, while this one still holds the buckets' counts. */
  private @Nullable ResultMerger inner;

  /** Each cursor is at a list of results: one for each aggregation, or none. */
  void merge(Cursor[] cursors, Glossary glossary, ByteWriter out) {
    active = ArrayUtil.grow(active, cursors.length);
    int count = 0;
    for (Cursor cursor : cursors) {
      if (cursor.bytes[cursor.in.position()] != Packing.END) {
        active[count++] = cursor;
      }
    }
    while (count > 0 && active[0].bytes[active[0].in.position()] != Packing.END) {
      if (active[0].bytes[active[0].in.position()] == Packing.SUMMARY) {
        mergeSummaries(count, out);
      } else {
        mergeBuckets(count, glossary, out);
      }
    }
    out.writeByte(Packing.END);
  }

  private void mergeSummaries(int count, ByteWriter out) {
    AggPartial.Summary sum = nextSummary(active[0].in);
    for (int i = 1; i < count; i++) {
      sum = sum.plus(nextSummary(active[i].in));
    }
    Packing.writeSummary(out, sum);
  }

  private static AggPartial.Summary nextSummary(ByteReader in) {
    in.readByte();
    return Packing.readSummary(in);
  }

  private void mergeBuckets(int count, Glossary glossary, ByteWriter out) {
    int tag = 0;
    int buckets = 0;
    long otherCount = 0;
    long errorBound = 0;
    Map<Integer, List<Cursor>> nested = null;
    for (int i = 0; i < count; i++) {
      ByteReader in = active[i].in;
      byte own = in.readByte();
      tag |= own;
      buckets = in.readCount(1);
      if (Packing.hasKeys(own)) {
        otherCount += in.readUnsigned();
        errorBound += in.readUnsigned();
      }
      if (Packing.isNested(own) && nested == null) {
        nested = new HashMap<>();
      }
      filled = ArrayUtil.grow(filled, filledCount + buckets);
      if (own == Packing.TERMS) {
        addPlainTerms(active[i], buckets, glossary);
      } else {
        addBuckets(active[i], own, buckets, glossary, Packing.isNested(own) ? nested : null);
      }
    }
    boolean keyed = Packing.hasKeys(tag);
    buckets = keyed ? filledCount : buckets;
    Packing.writeHead(out, tag, buckets, otherCount, errorBound);
    for (int bucket = 0; bucket < buckets; bucket++) {
      int slot = keyed ? filled[bucket] : bucket;
      if (keyed) {
        out.writeUnsigned(slot);
      }
      out.writeUnsigned(counts[slot]);
      counts[slot] = 0;
      if (nested != null) {
        inner = inner == null ? new ResultMerger() : inner;
        inner.merge(nested.getOrDefault(slot, List.of()).toArray(Cursor[]::new), glossary, out);
      }
    }
    filledCount = 0;
  }

  /** Most of a relay's work. In separate loops, the buckets' cache misses overlap. */
  private void addPlainTerms(Cursor from, int buckets, Glossary glossary) {
    slotsRead = ArrayUtil.grow(slotsRead, buckets);
    countsRead = ArrayUtil.grow(countsRead, buckets);
    from.readBuckets(buckets, slotsRead, countsRead);
    counts = ArrayUtil.grow(counts, from.glossary.translate(slotsRead, buckets, glossary) + 1);
    for (int bucket = 0; bucket < buckets; bucket++) {
      add(slotsRead[bucket], countsRead[bucket]);
    }
  }

  private void add(int slot, long count) {
    long before = counts[slot];
    long after = before + count;
    counts[slot] = after;
    // Without a branch, which would be a toss-up: 1 if the count has just left zero.
    filled[filledCount] = slot;
    filledCount += (int) (((before - 1) & -after) >>> 63);
  }

  private void addBuckets(
      Cursor from,
      byte tag,
      int buckets,
      Glossary glossary,
      @Nullable Map<Integer, List<Cursor>> nested) {
    ByteReader in = from.in;
    boolean keyed = Packing.hasKeys(tag);
    for (int bucket = 0; bucket < buckets; bucket++) {
      int slot = keyed ? from.glossary.translate((int) in.readUnsigned(), glossary) : bucket;
      if (slot >= counts.length) {
        counts = ArrayUtil.grow(counts, slot + 1);
      }
      add(slot, in.readUnsigned());
      if (nested != null) {
        nested.computeIfAbsent(slot, _ -> new ArrayList<>()).add(from.fork());
        Packing.skipResults(in);
      }
    }
  }
}
