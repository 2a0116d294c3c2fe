package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that earlier loads made of rows' content. Such an id is a hash of the respelled row, and
 * rows were respelled otherwise by release ed300521 and under {@link FormerTypes}. A row whose
 * listing is under a former id replaces it there, so that its feed is not doubled.
 */
final class FormerIds {
  private final Map<Converter, Ids> ways = new LinkedHashMap<>();

  FormerIds(Converter present, List<Converter> ofFormerTypes) {
    ways.put(present.former(), Ids.ofContent());
    for (Converter converter : ofFormerTypes) {
      ways.put(converter, Ids.ofContent());
      ways.put(converter.former(), Ids.ofContent());
    }
  }

  /** Call it in the file's order, before the row's values are respelled. */
  List<String> of(FileRow.Listing row) {
    return ways.entrySet().stream()
        .flatMap(way -> Stream.ofNullable(under(way.getKey(), way.getValue(), row)))
        .distinct()
        .toList();
  }

  /** The id of the first such row. Null for a hit, or a row that the converter refuses. */
  static @Nullable String under(Converter converter, FileRow.Listing row) {
    return under(converter, Ids.ofContent(), row);
  }

  private static @Nullable String under(Converter converter, Ids ids, FileRow.Listing row) {
    if (row.stored() != null) {
      return null;
    }
    var copy = new FileRow.Listing(row.line(), row.fields().deepCopy(), null);
    try {
      converter.convert(copy.fields());
    } catch (Converter.Misread _) {
      return null;
    }
    return ids.fromContent(copy);
  }

  /** Gives an item a former id if the index has a listing under that, and none under its own. */
  static List<BulkItem> settle(List<BulkItem> batch, TargetIndex target) {
    Map<String, Stored> stored =
        target.read(batch.stream().flatMap(FormerIds::choices).toList(), false);
    return batch.stream().map(item -> settle(item, stored)).toList();
  }

  private static BulkItem settle(BulkItem item, Map<String, Stored> stored) {
    return choices(item)
        .filter(id -> requireNonNull(stored.get(id)).found())
        .findFirst()
        .map(id -> item.as(id, item.guard()))
        .orElse(item);
  }

  private static Stream<String> choices(BulkItem item) {
    return item.formerIds().isEmpty()
        ? Stream.empty()
        : Stream.concat(Stream.of(item.id()), item.formerIds().stream());
  }
}
