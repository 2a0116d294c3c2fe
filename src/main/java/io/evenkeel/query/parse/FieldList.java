package io.evenkeel.query.parse;

import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Glob;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@code fields} option: names and patterns, each with an optional {@code ^boost}. */
record FieldList(Map<Mapped.Leaf, Float> boosts, boolean everyField) {
  static FieldList of(ParseContext context, List<String> entries) {
    if (entries.size() > ParseContext.MAX_CLAUSES) {
      throw ParseContext.tooManyClauses();
    }
    Map<Mapped.Leaf, Float> boosts = new TreeMap<>(Comparator.comparing(Mapped.Leaf::path));
    for (String entry : entries.isEmpty() ? List.of("*") : entries) {
      int caret = entry.indexOf('^');
      float boost =
          ParseContext.boost(1, caret < 0 ? 1 : Double.parseDouble(entry.substring(caret + 1)));
      for (Mapped.Leaf field :
          resolve(context, new Glob(caret < 0 ? entry : entry.substring(0, caret)))) {
        boosts.merge(field, boost, ParseContext::boost);
      }
    }
    return new FieldList(boosts, entries.isEmpty() || entries.contains("*"));
  }

  boolean isOneUnboosted() {
    return boosts.size() == 1 && boosts.containsValue(1f);
  }

  private static List<Mapped.Leaf> resolve(ParseContext context, Glob glob) {
    if (glob.isLiteral()) {
      Mapped.Leaf field = context.searchable(glob.pattern());
      return field == null ? List.of() : List.of(field);
    }
    return context.schema().leaves().stream()
        .filter(field -> field.searchable() && !(field.type() instanceof FieldType.Geo))
        .filter(field -> glob.matches(field.path()))
        .map(context::used)
        .toList();
  }
}
