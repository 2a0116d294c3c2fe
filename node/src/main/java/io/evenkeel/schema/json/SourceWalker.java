package io.evenkeel.schema.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.FieldNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Says what the keys of a source mean. A dot within a key is a step into an object, and dots at its
 * end are nothing. So {@code {"pay.bid": 1}} and {@code {"pay.": {"bid": 1}}} are two
 * <em>spellings</em> of {@code {"pay": {"bid": 1}}}, and each has the <em>path</em> {@code
 * pay.bid}.
 */
public final class SourceWalker {
  /** Where one value stands in a source. */
  public record Slot(ObjectNode holder, String key, String path, JsonNode value) {
    public void set(JsonNode other) {
      holder.set(key, other);
    }

    public void remove() {
      holder.remove(key);
    }
  }

  /** An object that a source has only as the start of dotted keys. */
  @SuppressWarnings({"serial", "unchecked"}) // Both come with ObjectNode.
  private static final class Implied extends ObjectNode {
    Implied() {
      super(JsonNodeFactory.instance);
    }
  }

  private SourceWalker() {}

  /** The path of a key's value, given that of its object, which is empty for a listing. */
  public static String path(String parent, String key) {
    return parent.isEmpty() ? FieldNames.of(key) : parent + "." + FieldNames.of(key);
  }

  /**
   * Visits each key within the value at a path, in arrays too, and goes into its value if the
   * visitor returns true. The visitor may set or remove the slot that it is given.
   */
  public static void walk(JsonNode value, String path, Predicate<Slot> visitor) {
    if (value instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : List.copyOf(object.properties())) {
        var slot = new Slot(object, field.getKey(), path(path, field.getKey()), field.getValue());
        if (visitor.test(slot)) {
          walk(slot.value, slot.path, visitor);
        }
      }
    } else {
      value.forEach(element -> walk(element, path, visitor));
    }
  }

  /**
   * Gives an object's values by names that have no dot. The keys that go on past a name are
   * <em>gathered</em> into one object, which joins that name's own object unless the two share a
   * key. A name comes once for each value that is left. The source is not changed.
   */
  public static void forEachChild(JsonNode object, BiConsumer<String, JsonNode> visitor) {
    if (hasDottedKey(object)) {
      gather(object)
          .forEach((name, values) -> values.forEach(value -> visitor.accept(name, value)));
    } else {
      object.forEachEntry(visitor);
    }
  }

  /** The object with its keys gathered, or else as it is, if a name would have several values. */
  public static JsonNode gathered(JsonNode object) {
    if (!hasDottedKey(object)) {
      return object;
    }
    ObjectNode plain = StrictJson.newObject();
    for (Map.Entry<String, List<JsonNode>> child : gather(object).entrySet()) {
      if (child.getValue().size() > 1) {
        return object;
      }
      plain.set(child.getKey(), child.getValue().getFirst());
    }
    return plain;
  }

  /** Whether a child is only nulls and empty arrays, under however many dotted keys. */
  public static boolean isNothing(JsonNode child) {
    return child.isNull()
        || ((child.isArray() || child instanceof Implied)
            && child.valueStream().allMatch(SourceWalker::isNothing));
  }

  public static boolean hasDottedKey(JsonNode object) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (field.getKey().indexOf('.') >= 0) {
        return true;
      }
    }
    return false;
  }

  private static Map<String, List<JsonNode>> gather(JsonNode object) {
    Map<String, List<JsonNode>> byName = new LinkedHashMap<>();
    Map<String, List<Implied>> implied = new LinkedHashMap<>();
    object.forEachEntry(
        (key, value) -> {
          String name = FieldNames.of(key);
          int dot = name.indexOf('.');
          String first = dot < 0 ? name : name.substring(0, dot);
          List<JsonNode> values = byName.computeIfAbsent(first, _ -> new ArrayList<>(1));
          if (dot < 0) {
            values.add(value);
          } else {
            put(
                implied.computeIfAbsent(first, _ -> new ArrayList<>(1)),
                name.substring(dot + 1),
                value);
          }
        });
    implied.forEach(
        (name, objects) -> {
          List<JsonNode> values = byName.computeIfAbsent(name, _ -> new ArrayList<>());
          values.addAll(objects);
          joinObjects(values);
        });
    return byName;
  }

  /** Keys that differ only in the dots at their ends need an object each. */
  private static void put(List<Implied> objects, String key, JsonNode value) {
    if (objects.isEmpty() || objects.getLast().has(key)) {
      objects.add(new Implied());
    }
    objects.getLast().set(key, value);
  }

  private static void joinObjects(List<JsonNode> values) {
    if (values.size() == 2
        && values.getFirst() instanceof ObjectNode own
        && values.getLast() instanceof ObjectNode implied
        && implied.propertyStream().noneMatch(field -> own.has(field.getKey()))) {
      values.clear();
      values.add(StrictJson.newObject().<ObjectNode>setAll(own).setAll(implied));
    }
  }
}
