package io.evenkeel.query.parse;

import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@code fields} option: names and patterns, each with an optional {@code ^boost}. */
record FieldList(Map<Mapped.Leaf, Float> boosts, boolean everyField) {
  private static final Comparator<Mapped.Leaf> BY_PATH = (a, b) -> a.path().compareTo(b.path());

  static FieldList of(ParseContext context, Options options) {
    return of(context, options.texts("fields"), options.flag("lenient", false));
  }

  /**
   * A named field that is not indexed is refused, unless the query itself says {@code lenient}.
   * Negated, it matches every listing, and a delete by query must not come to that by default.
   */
  static FieldList of(ParseContext context, List<String> entries, boolean lenient) {
    if (entries.size() > ParseContext.MAX_CLAUSES) {
      throw ParseContext.tooManyClauses();
    }
    Map<Mapped.Leaf, Float> boosts = new TreeMap<>(BY_PATH);
    for (String entry : entries.isEmpty() ? List.of("*") : entries) {
      int caret = entry.indexOf('^');
      float boost =
          ParseContext.boost(1, caret < 0 ? 1 : Double.parseDouble(entry.substring(caret + 1)));
      for (Mapped.Leaf field :
          resolve(context, new Glob(caret < 0 ? entry : entry.substring(0, caret)), lenient)) {
        boosts.merge(field, boost, ParseContext::boost);
      }
    }
    return new FieldList(boosts, entries.isEmpty() || entries.contains("*"));
  }

  /** The same, with each field that has a namesake with the suffix replaced by that. */
  FieldList withSuffix(ParseContext context, String suffix) {
    if (suffix.isEmpty()) {
      return this;
    }
    Map<Mapped.Leaf, Float> suffixed = new TreeMap<>(BY_PATH);
    boosts.forEach(
        (field, boost) -> {
          Mapped.Leaf namesake = context.schema().field(field.path() + suffix);
          suffixed.merge(
              namesake != null && namesake.searchable() ? context.used(namesake) : field,
              boost,
              Math::max);
        });
    return new FieldList(suffixed, everyField);
  }

  boolean isOneUnboosted() {
    return boosts.size() == 1 && boosts.containsValue(1f);
  }

  static List<Mapped.Leaf> resolve(ParseContext context, Glob glob, boolean lenient) {
    if (glob.isLiteral()) {
      Mapped.Leaf field = context.searchable(glob.pattern(), lenient);
      return field == null ? List.of() : List.of(field);
    }
    return context.schema().leaves().stream()
        .filter(field -> field.searchable() && !field.type().needsItsOwnQuery())
        .filter(field -> glob.matches(field.path()))
        .map(context::used)
        .toList();
  }
}
