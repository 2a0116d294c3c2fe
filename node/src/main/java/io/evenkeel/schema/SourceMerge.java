package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.json.SourceWalker.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Merges an update's changes into a source: objects field by field, anything else by replacing it.
 * A mapped value is replaced where it stands, however the two spell its path. Other keys are taken
 * as they are, since {@code example.com} need not be a part of {@code example}.
 */
public final class SourceMerge {
  /** As in a completion's {@code contexts.city}. */
  private static final int DEEPEST_PART = 2;

  private final Schema schema;

  /** The source's slots that no change has taken yet. None is within an array. */
  private final NavigableMap<String, List<Slot>> stored = new TreeMap<>();

  private SourceMerge(ObjectNode source, Schema schema) {
    this.schema = schema;
    SourceWalker.walk(
        source,
        "",
        slot -> {
          Budget.current().make(slot.path().length());
          stored.computeIfAbsent(slot.path(), _ -> new ArrayList<>(1)).add(slot);
          return slot.value().isObject() && isMapped(slot.path());
        });
  }

  /** Changes the source, and returns whether it now differs. */
  public static boolean merge(ObjectNode source, ObjectNode changes, Schema schema) {
    if (!hasDottedKey(source) && !hasDottedKey(changes)) {
      return mergeKeys(source, changes);
    }
    ObjectNode before = source.deepCopy();
    ObjectNode rest = changes.deepCopy();
    new SourceMerge(source, schema).moveToStoredSlots(rest, "");
    mergeKeys(source, rest);
    return !source.equals(before);
  }

  private static boolean hasDottedKey(JsonNode object) {
    for (JsonNode value : object) {
      if (value.isObject() && hasDottedKey(value)) {
        return true;
      }
    }
    return SourceWalker.hasDottedKey(object);
  }

  /** Whether a path is that of a field or an object, or of a part of a field's value. */
  private boolean isMapped(String path) {
    String known = path;
    for (int up = 0; up < DEEPEST_PART && !schema.has(known) && known.indexOf('.') > 0; up++) {
      known = known.substring(0, known.lastIndexOf('.'));
    }
    return !path.isEmpty() && (schema.has(path) || schema.field(known) != null);
  }

  private void moveToStoredSlots(ObjectNode changes, String path) {
    SourceWalker.walk(
        changes,
        path,
        change -> {
          if (isMapped(change.path())) {
            List<Slot> slots = Objects.requireNonNullElse(stored.remove(change.path()), List.of());
            removeWholeOf(change.path());
            if (change.value() instanceof ObjectNode object) {
              moveObject(change, object, slots);
            } else {
              moveValue(change, slots);
            }
          }
          return false;
        });
  }

  /** A part of a field's value replaces one that has no parts, such as a point that is a string. */
  private void removeWholeOf(String path) {
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String whole = path.substring(0, dot);
      Mapped.Leaf field = schema.field(whole);
      if (field != null && givesAValue(field, path)) {
        stored.getOrDefault(whole, List.of()).stream()
            .filter(
                slot ->
                    !slot.value().isObject()
                        && slot.value().valueStream().noneMatch(JsonNode::isObject))
            .forEach(Slot::remove);
      }
    }
  }

  /** A completion's weight and contexts say nothing in place of its input. */
  private static boolean givesAValue(Mapped.Leaf field, String path) {
    return switch (field.type()) {
      case FieldType.Range _, FieldType.Geo _ -> true;
      case FieldType.Completion _ -> path.equals(Mapped.join(field.path(), "input"));
      default -> false;
    };
  }

  private void moveValue(Slot change, List<Slot> slots) {
    Map<String, List<Slot>> within = stored.subMap(change.path() + '.', change.path() + '/');
    within.values().forEach(each -> each.forEach(Slot::remove));
    within.clear();
    if (!slots.isEmpty()) {
      slots.getFirst().set(change.value());
      slots.stream().skip(1).forEach(Slot::remove);
      change.remove();
    }
  }

  private void moveObject(Slot change, ObjectNode object, List<Slot> slots) {
    boolean hadFields = !object.isEmpty();
    moveToStoredSlots(object, change.path());
    List<Slot> objects = slots.stream().filter(slot -> slot.value().isObject()).toList();
    if (!objects.isEmpty()) {
      slots.stream().filter(slot -> !slot.value().isObject()).forEach(Slot::remove);
      mergeKeys((ObjectNode) objects.getFirst().value(), object);
      change.remove();
    } else if (hadFields && object.isEmpty()) {
      slots.forEach(Slot::remove);
      change.remove();
    } else if (!slots.isEmpty()) {
      slots.getFirst().set(object);
      slots.stream().skip(1).forEach(Slot::remove);
      change.remove();
    }
  }

  private static boolean mergeKeys(ObjectNode target, ObjectNode changes) {
    boolean changed = false;
    for (Map.Entry<String, JsonNode> change : changes.properties()) {
      if (target.get(change.getKey()) instanceof ObjectNode inner
          && change.getValue() instanceof ObjectNode innerChanges) {
        changed |= mergeKeys(inner, innerChanges);
      } else {
        changed |= !change.getValue().equals(target.replace(change.getKey(), change.getValue()));
      }
    }
    return changed;
  }
}
