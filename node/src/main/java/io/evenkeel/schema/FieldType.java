package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.IpBlock;
import io.evenkeel.schema.value.NumberKind;
import io.evenkeel.schema.value.Precision;
import io.evenkeel.schema.value.VectorSpace;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** What a field holds, with the options that decide how its values are read. */
public sealed interface FieldType {
  /** The type's name in a mapping. */
  String name();

  /** Whether only a query of its own searches it, and none for a value or a text. */
  default boolean needsItsOwnQuery() {
    return this instanceof Geo
        || this instanceof Feature
        || this instanceof Vector
        || this instanceof Completion;
  }

  /** Whether one of its values may be an object or an array, and so is no doc value. */
  default boolean isCompound() {
    return needsItsOwnQuery() || this instanceof Range;
  }

  /**
   * Words, found by analysis. {@code gap} positions are left empty between two values. Without
   * {@code norms}, a text's length has no say in its score.
   */
  record Text(Analyzer analyzer, Analyzer searchAnalyzer, int gap, boolean norms)
      implements FieldType {
    @Override
    public String name() {
      return "text";
    }
  }

  /** A type whose every value is one term. */
  sealed interface Exact extends FieldType {
    /** The term for a value in a listing or a query. */
    String term(String value);
  }

  /** A whole string. Longer ones than {@code ignoreAbove} are not indexed. */
  record Keyword(@Nullable Analyzer normalizer, int ignoreAbove) implements Exact {
    @Override
    public String name() {
      return "keyword";
    }

    @Override
    public String term(String given) {
      String value = Surrogates.mended(given);
      if (normalizer == null) {
        return value;
      }
      var term = new StringBuilder();
      Tokens.forEach(normalizer, value, bytes -> term.append(bytes.utf8ToString()));
      return term.toString();
    }
  }

  /** True or false. With {@code repeats}, scripts see a listing's value as often as it has it. */
  record Bool(boolean repeats) implements Exact {
    @Override
    public String name() {
      return "boolean";
    }

    @Override
    public String term(String value) {
      return switch (value) {
        case "true" -> "true";
        case "false", "" -> "false";
        default ->
            throw new IllegalArgumentException(
                "Failed to parse value [%.100s] as only [true] or [false] are allowed"
                    .formatted(value));
      };
    }
  }

  /** An IPv4 or IPv6 address. Its term is its 16 bytes in hexadecimal, and so sorts as they do. */
  record Ip() implements Exact {
    @Override
    public String name() {
      return "ip";
    }

    @Override
    public String term(String value) {
      return IpBlock.ofAddress(value).first();
    }
  }

  /**
   * A span of numbers or dates. Each is indexed as a nested object with its first and last stored
   * number, so that the ends of two spans are never taken for one.
   *
   * @param ends a {@link Numeric} or a {@link Date}
   */
  record Range(FieldType ends) implements FieldType {
    @Override
    public String name() {
      return ends.name() + "_range";
    }

    public static String firstOf(String path) {
      return path + "._ek_first";
    }

    public static String lastOf(String path) {
      return path + "._ek_last";
    }

    void read(String path, JsonNode span, ValueSink sink) {
      if (!span.isObject()
          || span.propertyStream().anyMatch(each -> !each.getKey().matches("[gl]te?"))) {
        throw new IllegalArgumentException("expected an object with [gt], [gte], [lt] or [lte]");
      }
      long first = end(span, "gt", 1, Long.MIN_VALUE);
      long last = end(span, "lt", -1, Long.MAX_VALUE);
      if (first > last) {
        throw new IllegalArgumentException("its lower bound is above its upper one");
      }
      ValueSink own = sink.child(path, span);
      own.number(firstOf(path), first);
      own.number(lastOf(path), last);
    }

    private long end(JsonNode span, String exclusive, int inwards, long open) {
      boolean excludes = span.hasNonNull(exclusive);
      JsonNode bound = span.path(excludes ? exclusive : exclusive + "e");
      if (bound.isNull() || bound.isMissingNode()) {
        return open;
      } else if (bound.isContainerNode() || (excludes && span.hasNonNull(exclusive + "e"))) {
        throw new IllegalArgumentException("it takes one value for each of its ends");
      }
      long stored =
          ends instanceof Numeric type
              ? type.kind().stored(type.read(bound), RoundingMode.DOWN)
              : ((Date) ends).format().parse(bound.asText());
      if (excludes && stored == ~open) {
        throw new IllegalArgumentException("no value lies within its bounds");
      }
      return excludes ? stored + inwards : stored;
    }
  }

  /** A number. With {@code coerce}, strings are read and whole types drop a fraction. */
  record Numeric(NumberKind kind, boolean coerce, @Nullable Precision precision)
      implements FieldType {
    public Numeric(NumberKind kind, boolean coerce) {
      this(kind, coerce, null);
    }

    @Override
    public String name() {
      return precision == null ? kind.name().toLowerCase(Locale.ROOT) : precision.typeName();
    }

    /** A value in a listing or a query, rounded to the type's precision if it has one. */
    public BigDecimal read(JsonNode value) {
      BigDecimal given = NumberKind.decimal(value);
      if (precision == null) {
        return given;
      }
      double nearest = precision.nearest(given.doubleValue());
      if (!Double.isFinite(nearest) || !Double.isFinite(given.doubleValue())) {
        throw new IllegalArgumentException(
            "Value [" + given + "] is out of range for type [" + name() + "]");
      }
      return new BigDecimal(nearest);
    }
  }

  /** An instant, to the millisecond. */
  record Date(DateFormat format) implements FieldType {
    @Override
    public String name() {
      return "date";
    }
  }

  /** A place. */
  record Geo() implements FieldType {
    @Override
    public String name() {
      return "geo_point";
    }
  }

  /** A positive number that only the {@code rank_feature} query reads. */
  record Feature(boolean higherIsBetter) implements FieldType {
    /** As in Lucene's {@code FeatureField}, a value keeps nine binary digits. */
    private static final int KEPT_BITS = -1 << 15;

    @Override
    public String name() {
      return "rank_feature";
    }

    long stored(JsonNode value) {
      float given = NumberKind.decimal(value).floatValue();
      float feature = higherIsBetter ? given : 1 / given;
      if (!(feature >= Float.MIN_NORMAL && Float.isFinite(feature))) {
        throw new IllegalArgumentException("[" + given + "] is not a positive float");
      }
      return NumericUtils.doubleToSortableLong(
          Float.intBitsToFloat(Float.floatToIntBits(feature) & KEPT_BITS));
    }
  }

  /** One vector of floats, which the client has made. */
  record Vector(int dimension, VectorSpace space) implements FieldType {
    /** Sums of squares of such numbers still fit in a float. */
    private static final float LARGEST = 1e15f;

    @Override
    public String name() {
      return "knn_vector";
    }

    /** Reads one from a listing or a query, or throws {@link IllegalArgumentException}. */
    public float[] read(JsonNode value) {
      if (!value.isArray() || value.size() != dimension) {
        throw new IllegalArgumentException(
            "expected an array of "
                + dimension
                + " numbers, but found "
                + (value.isArray() ? value.size() : "no array"));
      }
      float[] vector = new float[dimension];
      boolean zero = true;
      for (int i = 0; i < dimension; i++) {
        JsonNode number = value.get(i);
        vector[i] =
            number.isNumber() ? number.floatValue() : NumberKind.decimal(number).floatValue();
        zero &= vector[i] == 0;
        if (!(Math.abs(vector[i]) <= LARGEST)) {
          throw new IllegalArgumentException("a vector's numbers are limited to " + LARGEST);
        }
      }
      if (zero && space == VectorSpace.COSINESIMIL) {
        throw new IllegalArgumentException("a vector of zeros has no cosine");
      }
      return vector;
    }
  }

  /**
   * Texts that the completion suggester offers. See {@link Suggestion}.
   *
   * @param contexts by name, the keyword field that also gives each its values, or an empty string
   */
  record Completion(
      Analyzer analyzer,
      Analyzer searchAnalyzer,
      boolean keepsSeparators,
      boolean keepsGaps,
      int longestInput,
      Map<String, String> contexts)
      implements FieldType {
    @Override
    public String name() {
      return "completion";
    }
  }
}
