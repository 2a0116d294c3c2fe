package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code map.getOrDefault(key, number)} on a constant map of numbers, such as a boost for each
 * employer. Unlike the general method, it has a range.
 */
final class NumberTable extends Code {
  private static final long BYTES_PER_ENTRY = 64;

  private final Map<String, Number> numbers;
  private final Code key;
  private final Code otherwise;
  private final Range listed;

  private NumberTable(Type type, Map<String, Number> numbers, Code key, Code otherwise) {
    super(type, true);
    this.numbers = numbers;
    this.key = key;
    this.otherwise = otherwise;
    var all = numbers.values().stream().mapToDouble(Number::doubleValue).summaryStatistics();
    listed = new Range(all.getMin(), all.getMax());
  }

  /** Null unless the call is of that kind. */
  static @Nullable NumberTable of(Code map, Code key, Code otherwise) {
    if (!(map instanceof Constant constant && constant.value instanceof ObjectNode entries)
        || entries.isEmpty()
        || key instanceof Constant) {
      return null;
    }
    var numbers = new HashMap<String, Number>();
    Type type = otherwise.type;
    for (Map.Entry<String, JsonNode> entry : entries.properties()) {
      if (!(Values.of(entry.getValue()) instanceof Number n)) {
        return null;
      }
      numbers.put(entry.getKey(), n);
      type = type.or(Type.of(n));
    }
    return type.isNumber() ? new NumberTable(type, numbers, key, otherwise) : null;
  }

  long bytes() {
    return BYTES_PER_ENTRY * numbers.size();
  }

  @Override
  @Nullable Object value(Frame frame) {
    Number found = key.value(frame) instanceof String name ? numbers.get(frame.walked(name)) : null;
    Object fallback = otherwise.value(frame);
    return found == null ? fallback : found;
  }

  @Override
  Range range(Ranges ranges) {
    key.range(ranges);
    return ranges.narrowed(listed, type).union(otherwise.range(ranges));
  }
}
