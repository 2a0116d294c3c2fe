package io.evenkeel.schema;

import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.NumberKind;
import java.util.Locale;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** What a field holds, with the options that decide how its values are read. */
public sealed interface FieldType {
  /** The type's name in a mapping. */
  String name();

  /** Words, found by analysis. */
  record Text(Analyzer analyzer, Analyzer searchAnalyzer) implements FieldType {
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
  record Numeric(NumberKind kind, boolean coerce) implements FieldType {
    @Override
    public String name() {
      return kind.name().toLowerCase(Locale.ROOT);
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
