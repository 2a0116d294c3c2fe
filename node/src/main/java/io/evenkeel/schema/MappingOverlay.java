package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Consumer;

/** Lays one set of mappings over another, which is in the form that {@link MappingMerge} gives. */
public final class MappingOverlay {
  private MappingOverlay() {}

  /**
   * Each field of the update takes the place of the target's whole. An object takes its options,
   * and keeps its other fields.
   */
  public static void replace(ObjectNode target, JsonNode update) {
    replace(target, MappingMerge.spread(update), true);
  }

  private static void replace(ObjectNode target, JsonNode update, boolean root) {
    if (update.path("type").asText().equals("object")) {
      target.remove(List.of("include_in_parent", "include_in_root"));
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
              ObjectNode fields = target.withObjectProperty("properties");
              if (!MappingMerge.isObject(entry)) {
                fields.set(name, entry);
              } else if (fields.get(name) instanceof ObjectNode old && MappingMerge.isObject(old)) {
                replace(old, entry, false);
              } else {
                replace(fields.putObject(name), entry, false);
              }
            });
    MappingMerge.nameType(target, !root);
  }

  /**
   * Gives the target those fields that a listing brought which its own rules would have added.
   *
   * @param own the target, parsed
   * @param added hears the path of each field and object that the target gains
   */
  static void followDynamic(
      ObjectNode target, Mapped.Branch own, JsonNode found, Consumer<String> added) {
    found
        .path("properties")
        .forEachEntry(
            (name, entry) -> {
              Mapped child = own.children().get(name);
              if (child instanceof Mapped.Branch object) {
                followDynamic(
                    target.withObjectProperty("properties").withObjectProperty(name),
                    object,
                    entry,
                    added);
              } else if (child == null && own.enabled() && own.dynamic() == Mapped.Dynamic.TRUE) {
                target.withObjectProperty("properties").set(name, entry);
                added.accept(Mapped.join(own.path(), name));
              }
            });
    MappingMerge.nameType(target, false);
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
    String key = MappingMerge.isObject(target) ? "properties" : "fields";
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
}
