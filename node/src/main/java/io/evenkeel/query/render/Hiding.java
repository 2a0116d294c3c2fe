package io.evenkeel.query.render;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.json.SourceWalker.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes the keys at some paths out of a source, and puts them back. Unlike a {@link SourceFilter}
 * it leaves all else as it is, so what it shows can be edited and stored again.
 */
public record Hiding(List<Glob> patterns) {
  public boolean covers(String path) {
    return SourceCopy.anyCovers(patterns, path);
  }

  public byte[] apply(byte[] source) {
    return patterns.isEmpty() ? source : SourceCopy.without(patterns, source);
  }

  /** Whether a source has a hidden key. */
  public boolean isIn(ObjectNode source) {
    return forEachHidden(source, "", _ -> {});
  }

  /** Visits the outermost hidden keys, and returns whether there were any. */
  private boolean forEachHidden(JsonNode value, String path, Consumer<Slot> visitor) {
    boolean[] any = {false};
    SourceWalker.walk(
        value,
        path,
        slot -> {
          Budget.current().step(slot.path().length());
          if (!covers(slot.path())) {
            return true;
          }
          any[0] = true;
          visitor.accept(slot);
          return false;
        });
    return any[0];
  }

  /**
   * Copies a source's hidden keys to its successor, and returns whether it had any. Nothing says
   * which element of an array has become which, so one with hidden keys must stay as it was shown.
   *
   * @param refusal makes what is thrown for a path whose hidden keys have no place
   */
  public boolean carry(
      ObjectNode before, ObjectNode after, Function<String, RuntimeException> refusal) {
    return carry(before, after, "", refusal);
  }

  private boolean carry(
      JsonNode before, ObjectNode after, String path, Function<String, RuntimeException> refusal) {
    List<Slot> kept = new ArrayList<>();
    SourceWalker.walk(
        before,
        path,
        slot -> {
          if (covers(slot.path()) || forEachHidden(slot.value(), slot.path(), _ -> {})) {
            kept.add(slot);
          }
          return false;
        });
    for (Slot slot : kept) {
      JsonNode successor = after.path(slot.key());
      if (covers(slot.path()) || (slot.value().isArray() && successor.equals(shown(slot)))) {
        after.set(slot.key(), slot.value());
      } else if (slot.value().isObject()
          && (successor.isObject() || !after.hasNonNull(slot.key()))) {
        carry(slot.value(), after.withObjectProperty(slot.key()), slot.path(), refusal);
      } else {
        throw refusal.apply(slot.path());
      }
    }
    return !kept.isEmpty();
  }

  private JsonNode shown(Slot slot) {
    JsonNode copy = slot.value().deepCopy();
    forEachHidden(copy, slot.path(), Slot::remove);
    return copy;
  }
}
