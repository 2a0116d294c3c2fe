package io.evenkeel.query.result;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.wire.ByteReader;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * A run of {@linkplain Packing packed} answers, and the glossary that their facet values are
 * numbered in. An answer is named by the offset at which it begins. Thread-safe.
 */
public record PackedAnswers(byte[] bytes, Glossary glossary) {
  // About what the parts of an aggregation take once they are objects.
  private static final long PLACE_BYTES = 6;
  private static final long RESULT_BYTES = 128;
  private static final long BUCKET_BYTES = 12;
  private static final long NESTED_BUCKET_BYTES = 96;

  /** Where each of that many answers begins, and then where the last ends. */
  public int[] offsets(int count) {
    var in = new ByteReader(bytes);
    int[] offsets = new int[count + 1];
    for (int i = 1; i <= count; i++) {
      in.skipBytes();
      offsets[i] = in.position();
    }
    return offsets;
  }

  /** The answers at those places, in that order, given their {@link #offsets}. */
  public PackedAnswers only(int[] offsets, int[] places) {
    int length = 0;
    for (int place : places) {
      length = Math.addExact(length, offsets[place + 1] - offsets[place]);
    }
    byte[] own = new byte[length];
    for (int i = 0, at = 0; i < places.length; i++) {
      int from = offsets[places[i]];
      int size = offsets[places[i] + 1] - from;
      System.arraycopy(bytes, from, own, at, size);
      at += size;
    }
    return new PackedAnswers(own, glossary);
  }

  /** What an asker who knows that much of the glossary needs to read these answers. */
  public Glossary.Supplement supplement(Glossary.Known known) {
    return glossary.beyond(known, this::forEachKey);
  }

  private void forEachKey(IntConsumer action) {
    var in = new ByteReader(bytes);
    while (in.remaining() > 0) {
      int end = in.readCount(1) + in.position();
      if (in.readByte() != Packing.FAILED) {
        in.readUnsigned();
        in.skipBytes();
        Packing.skipResults(in, action);
      }
      in.seek(end);
    }
  }

  /** Whether unseen hits may follow the answer's last. */
  public boolean hasMore(int offset) {
    return open(offset).readByte() == Packing.MORE;
  }

  /** The answer as objects. Throws the {@link ApiException} of a plan that could not be run. */
  public Partial read(int offset, Plan plan) {
    return read(offset, plan, _ -> {});
  }

  /** The same. The meter hears of the heap that its aggregations take, and may refuse it. */
  public Partial read(int offset, Plan plan, LongConsumer meter) {
    ByteReader in = open(offset);
    if (in.readByte() == Packing.FAILED) {
      throw new ApiException((int) in.readUnsigned(), in.readString(), in.readString());
    }
    long total = in.readUnsigned();
    int hitBytes = in.readCount(1);
    List<Hit> hits = new ArrayList<>(Math.min(plan.topN(), hitBytes));
    for (int end = in.position() + hitBytes; in.position() < end; ) {
      hits.add(readHit(in, plan));
    }
    in.meterWith(meter);
    return new Partial(total, hits, readResults(in));
  }

  private ByteReader open(int offset) {
    var in = new ByteReader(bytes);
    in.seek(offset);
    in.readCount(1);
    return in;
  }

  private static Hit readHit(ByteReader in, Plan plan) {
    int keyEnd = in.readCount(1) + in.position();
    boolean byScore = plan.sort().isEmpty();
    float score = byScore ? Packing.readScore(in) : Float.NaN;
    List<SortValue> values = readValues(in, plan.sort());
    long tieHash = Packing.readNumber(in, false);
    String id = in.readString(keyEnd - in.position());
    in.readCount(1);
    int owner = (int) in.readUnsigned();
    long seqNo = in.readUnsigned();
    long term = in.readUnsigned();
    score = plan.scored() && !byScore ? Packing.readScore(in) : score;
    return new Hit(id, tieHash, seqNo, term, owner, score, values);
  }

  private static List<SortValue> readValues(ByteReader in, List<SortKey> sort) {
    if (sort.isEmpty()) {
      return List.of();
    }
    var values = new SortValue[sort.size()];
    for (int key = 0; key < values.length; key++) {
      values[key] = Packing.readValue(in, sort.get(key));
    }
    return List.of(values);
  }

  private List<AggPartial> readResults(ByteReader in) {
    List<AggPartial> results = new ArrayList<>();
    for (byte tag = in.readByte(); tag != Packing.END; tag = in.readByte()) {
      in.willTake(PLACE_BYTES);
      results.add(tag == Packing.SUMMARY ? Packing.readSummary(in) : readBuckets(in, tag));
    }
    return results;
  }

  private AggPartial readBuckets(ByteReader in, byte tag) {
    boolean keyed = Packing.hasKeys(tag);
    int buckets = in.readCount(1);
    long otherCount = keyed ? in.readUnsigned() : 0;
    long errorBound = keyed ? in.readUnsigned() : 0;
    if (keyed && buckets == 0 && otherCount == 0 && errorBound == 0) {
      return AggPartial.Terms.NONE;
    }
    in.willTake(
        RESULT_BYTES + buckets * (Packing.isNested(tag) ? NESTED_BUCKET_BYTES : BUCKET_BYTES));
    long[] counts = new long[buckets];
    int[] numbers = new int[keyed ? counts.length : 0];
    List<List<AggPartial>> subs = new ArrayList<>();
    for (int i = 0; i < counts.length; i++) {
      if (keyed) {
        numbers[i] = (int) in.readUnsigned();
      }
      counts[i] = in.readUnsigned();
      if (Packing.isNested(tag)) {
        subs.add(readResults(in));
      }
    }
    return keyed
        ? new AggPartial.Terms(keys(numbers), counts, subs, otherCount, errorBound)
        : new AggPartial.Buckets(counts, subs);
  }

  /** Most buckets are never shown, so a key is fetched only when it is asked for. */
  private List<String> keys(int[] numbers) {
    return new AbstractList<>() {
      @Override
      public String get(int bucket) {
        return glossary.value(numbers[bucket]).toString();
      }

      @Override
      public int size() {
        return numbers.length;
      }
    };
  }
}
