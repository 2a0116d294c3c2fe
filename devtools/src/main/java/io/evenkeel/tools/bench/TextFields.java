package io.evenkeel.tools.bench;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.corpus.RealTexts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Which fields of a real file give a listing its title, and which its description. */
record TextFields(String title, List<String> description) {
  private static final int PROSE_CHARACTERS = 100;

  /** One field's strings. */
  private record Column(String name, List<String> values) {
    long characters() {
      return values.stream().mapToLong(String::length).sum();
    }

    boolean namedTitle() {
      return name.toLowerCase(Locale.ROOT).contains("title");
    }

    /** Ids and dates are all different too, but have no spaces. */
    long distinctTexts() {
      return Set.copyOf(values).stream().filter(value -> value.contains(" ")).count();
    }
  }

  /**
   * The description is the longest field and all others that hold prose. The title is the most
   * varied of the rest, and one with "title" in its name if there is any.
   */
  static TextFields of(List<ObjectNode> rows) {
    List<Column> columns = columns(rows);
    if (columns.isEmpty()) {
      throw new CommandException("The file has no field with text.");
    }
    long longest = columns.stream().mapToLong(Column::characters).max().orElseThrow();
    long prose = Math.min(longest, (long) PROSE_CHARACTERS * rows.size());
    Column title =
        columns.stream()
            .max(
                Comparator.comparing((Column column) -> column.characters() < prose)
                    .thenComparing(Column::namedTitle)
                    .thenComparingLong(Column::distinctTexts))
            .orElseThrow();
    return new TextFields(
        title.name(),
        columns.stream().filter(each -> each.characters() >= prose).map(Column::name).toList());
  }

  RealTexts.Original textOf(ObjectNode row) {
    return new RealTexts.Original(
        row.path(title).asText(""),
        description.stream().map(name -> row.path(name).asText("")).collect(joining("\n")));
  }

  private static List<Column> columns(List<ObjectNode> rows) {
    Map<String, List<String>> strings = new LinkedHashMap<>();
    for (ObjectNode row : rows) {
      row.forEachEntry(
          (name, value) -> {
            if (value.isTextual()) {
              strings.computeIfAbsent(name, _ -> new ArrayList<>()).add(value.asText());
            }
          });
    }
    return strings.entrySet().stream()
        .map(entry -> new Column(entry.getKey(), entry.getValue()))
        .toList();
  }
}
