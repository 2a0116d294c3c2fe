package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.NumberKind;
import io.evenkeel.schema.value.Precision;
import java.math.BigDecimal;
import java.util.Locale;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** What a field holds, with the options that decide how its values are read. */
public sealed interface FieldType {
  /** The type's name in a mapping. */
  String name();

  /** Words, found by analysis. {@code gap} positions are left empty between two values. */
  record Text(Analyzer analyzer, Analyzer searchAnalyzer, int gap) implements FieldType {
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

  /** True or false. */
  record Bool() implements Exact {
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
}
