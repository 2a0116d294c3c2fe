package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.StrictJson;
import org.jspecify.annotations.Nullable;

/** What one run of a script reads and writes. One thread at a time. */
class Frame {
  private static final int BITS_A_DIGIT = 3;
  private static final int REAL_OR_TIME_CHARS = 24;

  /** The variables, each in the array for its type. */
  final long[] wholes;

  final double[] reals;
  final @Nullable Object[] objects;
  final DocValues doc;
  double score;

  /** What the script has returned, in the field for its type. */
  double number;

  @Nullable Object result;

  /**
   * The characters and elements that this run has made or walked. Even without loops, a script can
   * double them in each statement.
   */
  long work;

  private final long mostWork;

  Frame(int variables, DocValues doc, long mostWork) {
    wholes = new long[variables];
    reals = new double[variables];
    objects = new Object[variables];
    this.doc = doc;
    this.mostWork = mostWork;
  }

  /** Hears that a key of a map is read or written, or with null that all may be. */
  void touch(JsonNode map, @Nullable String key) {}

  final void spend(long more) {
    work += more;
    if (work > mostWork) {
      throw new ScriptException(
          "a script may handle at most " + mostWork + " characters and elements for one listing");
    }
  }

  final String walked(String text) {
    spend(text.length());
    return text;
  }

  /** The value as it comes out of a list or a map. A long decimal is slow to round. */
  final @Nullable Object read(@Nullable JsonNode json) {
    if (json != null && json.isBigDecimal()) {
      spend(characters(json));
    }
    return Values.of(json);
  }

  /** The value as it goes into a list or a map. */
  final JsonNode stored(@Nullable Object value, JsonNode into) {
    JsonNode json = Values.json(value);
    visit(json, into);
    return json;
  }

  /** Pays for a walk through the value, which must not hold {@code outside}. */
  final void visit(JsonNode value, @Nullable JsonNode outside) {
    visit(value, outside, 1);
  }

  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  private void visit(JsonNode value, @Nullable JsonNode outside, int depth) {
    spend(1 + characters(value));
    if (!value.isContainerNode()) {
      return;
    } else if (value == outside) {
      throw new ScriptException("a list or a map cannot hold itself");
    } else if (depth > StrictJson.MAX_DEPTH) {
      throw new ScriptException("values may be nested at most " + StrictJson.MAX_DEPTH + " deep");
    }
    touch(value, null);
    value.fieldNames().forEachRemaining(key -> spend(key.length()));
    value.forEach(each -> visit(each, outside, depth + 1));
  }

  /** About as many as it is written with, apart from the values within it. */
  private static int characters(JsonNode value) {
    if (value.isTextual()) {
      return value.textValue().length();
    } else if (value.isBigDecimal()) {
      return value.decimalValue().precision();
    } else if (value.isBigInteger()) {
      return value.bigIntegerValue().bitLength() / BITS_A_DIGIT;
    } else if (value.isIntegralNumber()) {
      long whole = value.longValue();
      return (Long.SIZE - Long.numberOfLeadingZeros(whole < 0 ? ~whole : whole)) / BITS_A_DIGIT;
    }
    return value.isNumber() || value.isPojo() ? REAL_OR_TIME_CHARS : 0;
  }
}
