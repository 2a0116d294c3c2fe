package io.evenkeel.index.lucene;

import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.io.IOException;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** One sort key's ranks within one segment. Documents are asked for in ascending order. */
abstract class Ranker {
  private final long flip;

  private Ranker(SortKey key) {
    flip = key.descending() ? -1 : 0;
  }

  static Ranker of(SortKey key, LeafReader segment) throws IOException {
    return switch (key) {
      case SortKey.Score _ -> new ByScore(key);
      case SortKey.Numeric k ->
          new ByNumber(k, segment, k.field(), k.useMax(), k.missing(), number -> number);
      case SortKey.Distance k ->
          new ByNumber(
              k,
              segment,
              k.field(),
              k.useMax(),
              NumericUtils.doubleToSortableLong(Double.POSITIVE_INFINITY),
              point -> NumericUtils.doubleToSortableLong(k.meters(point)));
      case SortKey.Keyword k -> new ByKeyword(k, segment, k.field(), k.useMax(), k.missing());
      case SortKey.Id _ -> new ByKeyword(key, segment, ListingFields.ID, false, SortValue.of(-1));
    };
  }

  final long rank(int doc, float score) throws IOException {
    return read(doc, score) ^ flip;
  }

  /** The rank that a listing with this value would have. No listing here need have it. */
  final long rank(SortValue value) throws IOException {
    return encode(value) ^ flip;
  }

  /** The value of a listing that has this rank. */
  final SortValue value(long rank) throws IOException {
    return decode(rank ^ flip);
  }

  /** A number that rises with the document's value. */
  abstract long read(int doc, float score) throws IOException;

  long encode(SortValue value) throws IOException {
    return value.number();
  }

  SortValue decode(long number) throws IOException {
    return SortValue.of(number);
  }

  private static final class ByScore extends Ranker {
    ByScore(SortKey key) {
      super(key);
    }

    @Override
    long read(int doc, float score) {
      return NumericUtils.doubleToSortableLong(score);
    }
  }

  private static final class ByNumber extends Ranker {
    private final SortedNumericDocValues values;
    private final boolean useMax;
    private final long missing;
    private final LongUnaryOperator measure;

    ByNumber(
        SortKey key,
        LeafReader segment,
        String field,
        boolean useMax,
        long missing,
        LongUnaryOperator measure)
        throws IOException {
      super(key);
      this.values = DocValues.getSortedNumeric(segment, field);
      this.useMax = useMax;
      this.missing = missing;
      this.measure = measure;
    }

    @Override
    long read(int doc, float score) throws IOException {
      if (!values.advanceExact(doc)) {
        return missing;
      }
      long picked = measure.applyAsLong(values.nextValue());
      for (int left = values.docValueCount() - 1; left > 0; left--) {
        long next = measure.applyAsLong(values.nextValue());
        picked = useMax ? Math.max(picked, next) : Math.min(picked, next);
      }
      return picked;
    }
  }

  /** Doubles the ordinals, so that a keyword that the segment lacks falls between two. */
  private static final class ByKeyword extends Ranker {
    private final SortedSetDocValues values;
    private final boolean useMax;
    private final SortValue missing;

    ByKeyword(SortKey key, LeafReader segment, String field, boolean useMax, SortValue missing)
        throws IOException {
      super(key);
      this.values = DocValues.getSortedSet(segment, field);
      this.useMax = useMax;
      this.missing = missing;
    }

    @Override
    long read(int doc, float score) throws IOException {
      if (!values.advanceExact(doc)) {
        return encode(missing);
      }
      long ordinal = values.nextOrd();
      for (int left = useMax ? values.docValueCount() - 1 : 0; left > 0; left--) {
        ordinal = values.nextOrd();
      }
      return 2 * ordinal;
    }

    @Override
    long encode(SortValue value) throws IOException {
      String text = value.text();
      if (text == null) {
        return value.number() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      long found = values.lookupTerm(new BytesRef(text));
      return found >= 0 ? 2 * found : 2 * (-1 - found) - 1;
    }

    @Override
    SortValue decode(long number) throws IOException {
      return number == Long.MIN_VALUE || number == Long.MAX_VALUE
          ? missing
          : SortValue.of(values.lookupOrd(number / 2).utf8ToString());
    }
  }
}
