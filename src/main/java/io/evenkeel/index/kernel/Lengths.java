package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Bm25;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.NumericDocValues;

/** One field's length in each slot, as Lucene's norm. */
final class Lengths {
  /** {@link Bm25#lengthFactor} by unsigned norm, for one average length. */
  record Factors(float averageLength, float[] byNorm) {
    static Factors of(float averageLength) {
      float[] byNorm = new float[256];
      for (int norm = 0; norm < byNorm.length; norm++) {
        byNorm[norm] = Bm25.lengthFactor((byte) norm, averageLength);
      }
      return new Factors(averageLength, byNorm);
    }
  }

  record Of(String field) implements Source<Lengths> {
    @Override
    public Lengths create(Edition edition) throws IOException {
      IndexReader reader = edition.reader();
      float average = (reader.getSumTotalTermFreq(field) + 1f) / (reader.getDocCount(field) + 1f);
      return extend(new Lengths(edition.table().capacity(), average), Extent.NOTHING, edition);
    }

    @Override
    public Lengths extend(Lengths lengths, Extent covered, Edition edition) throws IOException {
      edition.readFrom(
          covered.nextSerial(),
          (segment, firstDoc, slots) -> {
            NumericDocValues values = segment.reader().getNormValues(field);
            if (values != null) {
              Edition.SlotSink sink = slot -> lengths.norms[slot] = (byte) values.longValue();
              Edition.forEachSlot(values, firstDoc, slots, covered.size(), sink);
            }
          });
      return lengths;
    }

    @Override
    public long bytes(Lengths lengths) {
      return lengths.norms.length;
    }
  }

  private final byte[] norms;
  private final float ownAverage;
  private final Factors own;
  private volatile Factors lastAsked;

  private Lengths(int capacity, float averageLength) {
    norms = new byte[capacity];
    Arrays.fill(norms, (byte) 1); // The length of a field that has no norms.
    ownAverage = averageLength;
    own = Factors.of(averageLength);
    lastAsked = own;
  }

  byte[] norms() {
    return norms;
  }

  /** This server's average length, which is close to what searches will name. */
  float ownAverage() {
    return ownAverage;
  }

  Factors factors(float averageLength) {
    Factors factors = averageLength == ownAverage ? own : lastAsked;
    if (factors.averageLength() != averageLength) {
      factors = Factors.of(averageLength);
      lastAsked = factors;
    }
    return factors;
  }
}
