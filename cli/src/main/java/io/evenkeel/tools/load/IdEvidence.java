package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What an index has under the ids that a sample of a file's rows would get from each field. An
 * empty name stands for content.
 */
final class IdEvidence {
  private static final int MAX_ID_BYTES = 512;

  /** A row as it would be stored, with its id by each field that gives one. */
  private record Row(JsonNode source, Map<String, String> ids) {}

  private final List<Row> rows = new ArrayList<>();
  private Map<String, Stored> stored = Map.of();

  IdEvidence(
      List<FileRow.Listing> sample, List<String> fields, Converter converter, Converter forIds) {
    for (FileRow.Listing row : sample) {
      ObjectNode source = row.fields().deepCopy();
      try {
        converter.convert(source);
      } catch (Converter.Misread neverStored) {
        continue;
      }
      var ids = new HashMap<String, String>();
      for (String field : fields) {
        String id =
            field.isEmpty()
                ? Ids.ofContent().fromContent(forIds.forId(row.written()))
                : Ids.in(row.fields(), field);
        if (id != null && id.getBytes(UTF_8).length <= MAX_ID_BYTES) {
          ids.put(field, id);
        }
      }
      rows.add(new Row(JsonRows.parse(ClientJson.bytes(source)), ids));
    }
  }

  void lookUp(TargetIndex index) {
    stored =
        index.read(
            rows.stream().flatMap(row -> row.ids().values().stream()).distinct().toList(), true);
  }

  /**
   * Makes a row that lacks one of the fields say nothing for content, since it is stored there
   * though that field gives the ids.
   */
  void discountRowsWithout(Collection<String> fields) {
    rows.stream()
        .filter(row -> !row.ids().keySet().containsAll(fields))
        .forEach(row -> row.ids().remove(""));
  }

  long equalRows(String field) {
    return count(field, JsonNode::equals);
  }

  /** Also counts a row whose feed has gained fields since, or whose listing has. */
  long unchangedRows(String field) {
    return count(field, (row, listing) -> isMostOf(row, listing) || isMostOf(listing, row));
  }

  /** How many of the listings have their ids from the field, whatever else they say. */
  long listingsWithIdsFrom(String field) {
    return listingsWithIdsFrom(field, "");
  }

  /** The same, less those whose ids may as well be from the other field. */
  long listingsWithIdsFrom(String field, String other) {
    return idsBy(field).distinct().filter(id -> isFrom(field, id) && !isFrom(other, id)).count();
  }

  private boolean isFrom(String field, String id) {
    return !field.isEmpty() && id.equals(Ids.in(listing(id), field));
  }

  /** Whether some row would get two ids from them. */
  boolean differ(String field, String other) {
    return rows.stream()
        .anyMatch(row -> !Objects.equals(row.ids().get(field), row.ids().get(other)));
  }

  private long count(String field, BiPredicate<JsonNode, JsonNode> same) {
    return rows.stream()
        .filter(row -> row.ids().containsKey(field))
        .filter(row -> same.test(row.source(), listing(requireNonNull(row.ids().get(field)))))
        .count();
  }

  private Stream<String> idsBy(String field) {
    return rows.stream().flatMap(row -> Stream.ofNullable(row.ids().get(field)));
  }

  private JsonNode listing(String id) {
    Stored there = stored.get(id);
    return there == null ? ClientJson.object() : there.source();
  }

  private static boolean isMostOf(JsonNode part, JsonNode whole) {
    return 2 * part.size() > whole.size()
        && part.propertyStream()
            .allMatch(field -> field.getValue().equals(whole.get(field.getKey())));
  }
}
