package io.evenkeel.query.plan;

import io.evenkeel.schema.LuceneLayout;
import java.util.List;

/**
 * A search's script, as its router has checked it.
 *
 * @param params a JSON object
 * @param fields the mapped fields that it names
 */
public record Script(String source, String params, List<Field> fields) {
  public static final int LEVEL = 17;

  /** Whether it may read {@code _score}. */
  public boolean readsScore() {
    return source.contains("_score");
  }

  /**
   * A field as {@code doc} shows it.
   *
   * @param scale the factor of a {@code scaled_float}, or else 0
   */
  public record Field(String name, Kind kind, double scale) {
    /** The value of a stored number. OpenSearch multiplies by a scale's reciprocal. */
    public double value(long stored) {
      double value = LuceneLayout.toDouble(stored, kind == Kind.DOUBLE);
      return scale == 0 ? value : Math.round(value * scale) * (1 / scale);
    }
  }

  /** What a field's values are to a script. */
  public enum Kind {
    LONG,
    DOUBLE,
    DATE,
    POINT,
    KEYWORD,
    BOOLEAN,
    /** It is mapped, but has no values that a script could read. */
    OTHER
  }
}
