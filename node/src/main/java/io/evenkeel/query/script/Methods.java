package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.script.Values.Point;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Every method that a script can call on a value, and how it reads and writes elements. */
final class Methods {
  /** A method of some type of value. */
  private interface Body<T> {
    @Nullable Object call(T on, @Nullable Object[] arguments, Frame frame);
  }

  private record Method<T>(Class<T> type, Body<T> body) {
    @Nullable Object call(Object on, @Nullable Object[] arguments, Frame frame) {
      return body.call(type.cast(on), arguments, frame);
    }
  }

  private static final List<String> CHANGING =
      List.of("add", "addAll", "put", "putAll", "putIfAbsent", "remove", "clear");

  /** So many characters are compared, or elements moved, in the time that one is made. */
  private static final int AT_ONCE = 16;

  /** By name and number of arguments. */
  private static final Map<String, List<Method<?>>> ALL = new HashMap<>();

  static {
    add(Object.class, "equals/1", (on, a, frame) -> Values.same(on, a[0], frame));
    getter(Object.class, "toString", Values::text);
    getter(Number.class, "intValue", Number::intValue);
    getter(Number.class, "longValue", Number::longValue);
    getter(Number.class, "floatValue", Number::floatValue);
    getter(Number.class, "doubleValue", Number::doubleValue);
    getter(Point.class, "getLat", Point::lat);
    getter(Point.class, "getLon", Point::lon);
    addStrings();
    addTimes();
    addLists();
    addMaps();
  }

  private Methods() {}

  private static void addStrings() {
    getter(String.class, "length", String::length);
    getter(String.class, "isEmpty", String::isEmpty);
    add(String.class, "trim/0", (on, _, frame) -> frame.walked(on).trim());
    add(String.class, "toLowerCase/0", (on, _, frame) -> LetterCase.lower(on, frame));
    add(String.class, "toUpperCase/0", (on, _, frame) -> LetterCase.upper(on, frame));
    ofStrings("startsWith", String::startsWith);
    ofStrings("endsWith", String::endsWith);
    add(
        String.class,
        "equalsIgnoreCase/1",
        (on, a, frame) -> a[0] != null && on.equalsIgnoreCase(compared(on, a[0], frame)));
    ofStrings("compareTo", String::compareTo);
    add(String.class, "contains/1", (on, a, frame) -> find(on, Values.string(a[0]), frame) >= 0);
    add(String.class, "indexOf/1", (on, a, frame) -> find(on, Values.string(a[0]), frame));
    add(
        String.class,
        "substring/1",
        (on, a, frame) -> frame.walked(on.substring(Values.index(a[0]))));
    add(
        String.class,
        "substring/2",
        (on, a, frame) -> frame.walked(on.substring(Values.index(a[0]), Values.index(a[1]))));
  }

  /** At worst, it compares the whole of what is sought at each place. */
  private static int find(String text, String sought, Frame frame) {
    frame.spend((long) text.length() * (1 + sought.length() / AT_ONCE));
    return text.indexOf(sought);
  }

  private static void addTimes() {
    getter(ZonedDateTime.class, "toInstant", ZonedDateTime::toInstant);
    getter(ZonedDateTime.class, "toEpochSecond", ZonedDateTime::toEpochSecond);
    getter(ZonedDateTime.class, "toEpochMilli", date -> date.toInstant().toEpochMilli());
    getter(ZonedDateTime.class, "getMillis", date -> date.toInstant().toEpochMilli());
    getter(ZonedDateTime.class, "getYear", ZonedDateTime::getYear);
    getter(ZonedDateTime.class, "getMonthValue", ZonedDateTime::getMonthValue);
    getter(ZonedDateTime.class, "getDayOfYear", ZonedDateTime::getDayOfYear);
    getter(ZonedDateTime.class, "getDayOfMonth", ZonedDateTime::getDayOfMonth);
    getter(ZonedDateTime.class, "getDayOfWeek", ZonedDateTime::getDayOfWeek);
    getter(ZonedDateTime.class, "getDayOfWeekEnum", ZonedDateTime::getDayOfWeek);
    getter(ZonedDateTime.class, "getHour", ZonedDateTime::getHour);
    getter(ZonedDateTime.class, "getMinute", ZonedDateTime::getMinute);
    getter(ZonedDateTime.class, "getSecond", ZonedDateTime::getSecond);
    getter(DayOfWeek.class, "getValue", DayOfWeek::getValue);
    getter(Instant.class, "toEpochMilli", Instant::toEpochMilli);
    getter(Instant.class, "getEpochSecond", Instant::getEpochSecond);
    add(
        Object.class,
        "isBefore/1",
        (on, a, _) -> Values.instant(on).isBefore(Values.instant(a[0])));
    add(Object.class, "isAfter/1", (on, a, _) -> Values.instant(on).isAfter(Values.instant(a[0])));
  }

  private static void addLists() {
    getter(ArrayNode.class, "size", ArrayNode::size);
    getter(ArrayNode.class, "getLength", ArrayNode::size);
    getter(ArrayNode.class, "isEmpty", ArrayNode::isEmpty);
    add(
        ArrayNode.class,
        "get/1",
        (on, a, frame) -> frame.read(on.get(place(on, Values.index(a[0])))));
    add(ArrayNode.class, "indexOf/1", (on, a, frame) -> indexOf(on, a[0], frame));
    add(ArrayNode.class, "contains/1", (on, a, frame) -> indexOf(on, a[0], frame) >= 0);
    add(ArrayNode.class, "add/1", (on, a, frame) -> !on.add(frame.stored(a[0], on)).isEmpty());
    add(
        ArrayNode.class,
        "addAll/1",
        (on, a, frame) -> {
          ArrayNode more = Values.as(ArrayNode.class, a[0], "a list");
          more.forEach(each -> frame.visit(each, on));
          on.addAll(more);
          return !more.isEmpty();
        });
    add(
        ArrayNode.class,
        "remove/1",
        (on, a, frame) -> {
          frame.spend(on.size() / AT_ONCE);
          return frame.read(on.remove(place(on, Values.index(a[0]))));
        });
    add(
        ArrayNode.class,
        "clear/0",
        (on, _, _) -> {
          on.removeAll();
          return null;
        });
  }

  private static void addMaps() {
    add(ObjectNode.class, "size/0", (on, _, frame) -> whole(on, frame).size());
    add(ObjectNode.class, "isEmpty/0", (on, _, frame) -> whole(on, frame).isEmpty());
    add(ObjectNode.class, "get/1", (on, a, frame) -> frame.read(entry(on, a[0], frame)));
    add(ObjectNode.class, "containsKey/1", (on, a, frame) -> entry(on, a[0], frame) != null);
    add(
        ObjectNode.class,
        "getOrDefault/2",
        (on, a, frame) -> {
          JsonNode found = entry(on, a[0], frame);
          return found == null ? a[1] : frame.read(found);
        });
    add(ObjectNode.class, "put/2", (on, a, frame) -> frame.read(put(on, a[0], a[1], frame)));
    add(
        ObjectNode.class,
        "putIfAbsent/2",
        (on, a, frame) -> {
          Object found = frame.read(entry(on, a[0], frame));
          return found != null ? found : frame.read(put(on, a[0], a[1], frame));
        });
    add(
        ObjectNode.class,
        "putAll/1",
        (on, a, frame) -> {
          whole(Values.as(ObjectNode.class, a[0], "a map"), frame)
              .forEachEntry((key, value) -> put(on, key, value, frame));
          return null;
        });
    add(
        ObjectNode.class,
        "remove/1",
        (on, a, frame) ->
            entry(on, a[0], frame) == null ? null : frame.read(on.remove(Values.string(a[0]))));
  }

  private static <T> void add(Class<T> type, String signature, Body<T> body) {
    ALL.computeIfAbsent(signature, _ -> new ArrayList<>()).add(new Method<>(type, body));
  }

  private static <T> void getter(Class<T> type, String name, Function<T, Object> body) {
    add(type, name + "/0", (on, _, _) -> body.apply(on));
  }

  private static void ofStrings(String name, BiFunction<String, String, Object> body) {
    add(String.class, name + "/1", (on, a, frame) -> body.apply(on, compared(on, a[0], frame)));
  }

  private static String compared(String text, @Nullable Object with, Frame frame) {
    String other = Values.string(with);
    frame.spend(Math.min(text.length(), other.length()));
    return other;
  }

  static boolean changesItsValue(String name) {
    return CHANGING.contains(name);
  }

  static Code call(Code on, String name, List<Code> arguments, boolean nullSafe) {
    List<Method<?>> choices = ALL.get(name + "/" + arguments.size());
    if (choices == null) {
      throw ScriptException.unsupported(name + "/" + arguments.size());
    }
    return Code.of(
        frame -> {
          Object value = on.value(frame);
          if (value == null && nullSafe) {
            return null;
          }
          @Nullable Object[] values = new Object[arguments.size()];
          for (int i = 0; i < values.length; i++) {
            values[i] = arguments.get(i).value(frame);
          }
          return invoke(choices, value, name, values, frame);
        });
  }

  /** What the getter of that name gives, or else a map's entry. A map has one getter. */
  static Code property(Code of, String name, boolean nullSafe) {
    List<Method<?>> getters = ALL.getOrDefault(getterOf(name) + "/0", List.of());
    boolean isEntry = !name.equals("empty");
    return Code.of(
        frame -> {
          Object value = of.value(frame);
          if (isEntry && value instanceof ObjectNode map) {
            return frame.read(entry(map, name, frame));
          }
          return value == null && nullSafe
              ? null
              : invoke(getters, value, name, new Object[0], frame);
        });
  }

  static String getterOf(String property) {
    return property.equals("empty")
        ? "isEmpty"
        : "get" + Character.toUpperCase(property.charAt(0)) + property.substring(1);
  }

  private static @Nullable Object invoke(
      List<Method<?>> choices,
      @Nullable Object on,
      String name,
      @Nullable Object[] arguments,
      Frame frame) {
    for (Method<?> method : choices) {
      if (on != null && method.type.isInstance(on)) {
        try {
          return method.call(on, arguments, frame);
        } catch (IndexOutOfBoundsException | DateTimeException | ArithmeticException _) {
          throw new ScriptException("[" + name + "] is out of bounds");
        }
      }
    }
    throw new ScriptException("a " + Values.describe(on) + " has no [" + name + "]");
  }

  /** {@code of[key]}. */
  static @Nullable Object element(@Nullable Object of, @Nullable Object key, Frame frame) {
    return frame.read(
        of instanceof ArrayNode list
            ? list.get(placeFromEitherEnd(list, key))
            : entry(Values.as(ObjectNode.class, of, "a list or a map"), key, frame));
  }

  /** {@code of[key] = value}. */
  static void setElement(
      @Nullable Object of, @Nullable Object key, @Nullable Object value, Frame frame) {
    if (of instanceof ArrayNode list) {
      list.set(placeFromEitherEnd(list, key), frame.stored(value, list));
    } else {
      put(Values.as(ObjectNode.class, of, "a list or a map"), key, value, frame);
    }
  }

  private static @Nullable JsonNode entry(ObjectNode map, @Nullable Object key, Frame frame) {
    if (!(key instanceof String name)) {
      return null;
    }
    frame.touch(map, frame.walked(name));
    return map.get(name);
  }

  private static @Nullable JsonNode put(
      ObjectNode map, @Nullable Object key, @Nullable Object value, Frame frame) {
    frame.touch(map, frame.walked(Values.string(key)));
    return map.replace(Values.string(key), frame.stored(value, map));
  }

  private static ObjectNode whole(ObjectNode map, Frame frame) {
    frame.touch(map, null);
    return map;
  }

  private static int indexOf(ArrayNode list, @Nullable Object value, Frame frame) {
    frame.spend(list.size());
    for (int i = 0; i < list.size(); i++) {
      if (Values.same(frame.read(list.get(i)), value, frame)) {
        return i;
      }
    }
    return -1;
  }

  private static int placeFromEitherEnd(ArrayNode list, @Nullable Object key) {
    int index = Values.index(key);
    return place(list, index < 0 ? index + list.size() : index);
  }

  private static int place(ArrayNode list, int index) {
    if (index < 0 || index >= list.size()) {
      throw new ScriptException("an index is out of a list's bounds");
    }
    return index;
  }
}
