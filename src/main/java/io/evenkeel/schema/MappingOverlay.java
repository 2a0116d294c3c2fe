package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lays one set of mappings over another, in place. Both are in the form that {@link MappingMerge}
 * gives them.
 */
final class MappingOverlay {
  private MappingOverlay() {}

  /**
   * Each field of the update takes the place of the target's whole. An object takes its options,
   * and keeps its other fields.
   */
  static void replace(ObjectNode target, JsonNode update) {
    if (update.path("type").asText().equals("object")) {
      target.remove(List.of("type", "include_in_parent", "include_in_root"));
    }
    update.forEachEntry(
        (key, value) -> {
          if (!key.equals("properties")) {
            target.set(key, value);
          }
        });
    update
        .path("properties")
        .forEachEntry(
            (name, entry) -> {
              if (target.path("properties").get(name) instanceof ObjectNode old
                  && isObject(old)
                  && isObject(entry)) {
                replace(old, entry);
              } else {
                target.withObjectProperty("properties").set(name, entry);
              }
            });
    MappingMerge.nameType(target, update.has("type"));
  }

  /**
   * Gives the target what {@code after} has gained since {@code before}, wherever it has nothing of
   * its own.
   *
   * @param added hears the path of each field and object that the target gains
   */
  static void follow(
      ObjectNode target, JsonNode before, JsonNode after, String path, Consumer<String> added) {
    for (String key : MappingMerge.CHANGEABLE) {
      if (!after.path(key).equals(before.path(key))
          && MappingMerge.typeOf(target).equals(MappingMerge.typeOf(after))) {
        var _ = after.has(key) ? target.<ObjectNode>set(key, after.get(key)) : target.remove(key);
      }
    }
    String key = isObject(target) ? "properties" : "fields";
    after
        .path(key)
        .forEachEntry(
            (name, entry) -> {
              JsonNode earlier = before.path(key).path(name);
              if (target.path(key).get(name) instanceof ObjectNode own) {
                follow(own, earlier, entry, Mapped.join(path, name), added);
              } else if (earlier.isMissingNode()) {
                target.withObjectProperty(key).set(name, entry);
                added.accept(Mapped.join(path, name));
              }
            });
    MappingMerge.nameType(target, false);
  }

  private static boolean isObject(JsonNode mapping) {
    return Set.of("object", "nested").contains(MappingMerge.typeOf(mapping));
  }
}
