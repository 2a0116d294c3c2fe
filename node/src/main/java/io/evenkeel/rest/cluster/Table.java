package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestResponse;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The answer of a {@code _cat} endpoint, as aligned text or JSON. For one thread. */
public final class Table {
  static final List<String> PARAMETERS = List.of("v", "h", "s", "format");

  private final List<String> columns;
  private final List<List<Object>> rows = new ArrayList<>();

  public Table(String... columns) {
    this.columns = List.of(columns);
  }

  public Table add(Object... cells) {
    rows.add(List.of(cells));
    return this;
  }

  RestResponse render(Params params) {
    params.list("s").reversed().forEach(key -> rows.sort(order(key)));
    List<String> shown =
        params.has("h")
            ? params.list("h").stream().flatMap(pattern -> matching(pattern).stream()).toList()
            : columns;
    List<List<String>> cells =
        rows.stream()
            .map(
                row ->
                    shown.stream()
                        .map(column -> row.get(columns.indexOf(column)).toString())
                        .toList())
            .toList();
    if (params.choice("format", "text", "txt", "json").equals("json")) {
      return RestResponse.ok(asJson(shown, cells));
    }
    var lines = new ArrayList<>(cells);
    if (params.flag("v", false)) {
      lines.addFirst(shown);
    }
    return RestResponse.text(200, asText(lines, shown.size()));
  }

  private List<String> matching(String pattern) {
    List<String> found =
        columns.stream().filter(column -> new Glob(pattern).matches(column)).toList();
    if (found.isEmpty()) {
      throw ApiException.badRequest("no column [" + pattern + "]; there are " + columns);
    }
    return found;
  }

  private Comparator<List<Object>> order(String key) {
    int column = columns.indexOf(matching(key.replaceFirst(":(asc|desc)$", "")).getFirst());
    Comparator<List<Object>> ascending =
        (a, b) ->
            a.get(column) instanceof Number x && b.get(column) instanceof Number y
                ? Double.compare(x.doubleValue(), y.doubleValue())
                : a.get(column).toString().compareTo(b.get(column).toString());
    return key.endsWith(":desc") ? ascending.reversed() : ascending;
  }

  private static ArrayNode asJson(List<String> shown, List<List<String>> cells) {
    ArrayNode array = Json.MAPPER.createArrayNode();
    for (List<String> row : cells) {
      ObjectNode object = array.addObject();
      for (int i = 0; i < shown.size(); i++) {
        object.put(shown.get(i), row.get(i));
      }
    }
    return array;
  }

  private static String asText(List<List<String>> lines, int width) {
    int[] lengths = new int[width];
    for (List<String> line : lines) {
      for (int i = 0; i < width; i++) {
        lengths[i] = Math.max(lengths[i], line.get(i).length());
      }
    }
    var text = new StringBuilder();
    for (List<String> line : lines) {
      for (int i = 0; i < width; i++) {
        text.append(line.get(i))
            .repeat(' ', i == width - 1 ? 0 : lengths[i] - line.get(i).length() + 1);
      }
      text.append('\n');
    }
    return text.toString();
  }
}
