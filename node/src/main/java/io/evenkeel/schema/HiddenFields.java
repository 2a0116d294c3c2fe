package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The part of a mapping that would give away some fields' values. */
final class HiddenFields {
  private HiddenFields() {}

  /**
   * The patterns, the fields that those are copied to, and the fields whose values are partly made
   * of them.
   */
  static List<Glob> of(Schema schema, List<Glob> patterns) {
    var all = new ArrayList<Glob>();
    patterns.forEach(glob -> asPaths(glob.pattern(), schema).map(Glob::new).forEach(all::add));
    Predicate<String> hidden = path -> all.stream().anyMatch(glob -> glob.covers(path));
    for (int known = 0; known < all.size(); ) {
      known = all.size();
      for (Mapped.Leaf field : schema.leaves()) {
        if (hidden.test(field.path())) {
          field.copyTo().stream()
              .filter(hidden.negate())
              .toList()
              .forEach(target -> all.add(new Glob(target, true)));
        } else if (partsOf(field).anyMatch(hidden)) {
          all.add(new Glob(field.path(), true));
        }
      }
    }
    return List.copyOf(all);
  }

  /**
   * A pattern may spell a key with the dots at its end, which its path lacks. So {@code No.*} hides
   * a value {@code No}, though an object of that name is only emptied.
   */
  private static Stream<String> asPaths(String pattern, Schema schema) {
    String path = pattern.replaceAll("\\.{2,}", ".");
    String stem = path.replaceFirst("\\.\\*+$", "");
    boolean isObject = schema.has(stem) && schema.field(stem) == null;
    return isObject ? Stream.of(path) : Stream.of(path, stem).distinct();
  }

  /** The paths in a source that make up one of the field's values, and are searched as one. */
  private static Stream<String> partsOf(Mapped.Leaf field) {
    UnaryOperator<String> within = key -> Mapped.join(field.path(), key);
    return switch (field.type()) {
      case FieldType.Range _ -> Stream.of("gte", "gt", "lte", "lt").map(within);
      case FieldType.Geo _ -> Stream.of("lat", "lon", "coordinates", "geohash").map(within);
      case FieldType.Completion type ->
          Stream.of(
                  Stream.of("input", "weight").map(within),
                  type.contexts().keySet().stream().map(name -> within.apply("contexts." + name)),
                  type.contexts().values().stream().filter(path -> !path.isEmpty()))
              .flatMap(Function.identity());
      default -> Stream.empty();
    };
  }

  /** Takes what is not shown out of the mapping of the object or field at that path. */
  static void removeFrom(ObjectNode mapping, String path, Predicate<String> shown) {
    JsonNode targets = mapping.path("copy_to");
    if (targets instanceof ArrayNode several) {
      several.removeIf(target -> !shown.test(target.asText()));
    }
    if (targets.isTextual() ? !shown.test(targets.asText()) : targets.isEmpty()) {
      mapping.remove("copy_to");
    }
    for (String kind : List.of("properties", "fields")) {
      if (mapping.get(kind) instanceof ObjectNode children) {
        children.properties().removeIf(child -> !shown.test(Mapped.join(path, child.getKey())));
        children.forEachEntry(
            (name, child) -> removeFrom((ObjectNode) child, Mapped.join(path, name), shown));
      }
    }
  }
}
