package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that release ed300521 made of rows' content. Such an id is a hash of the respelled row,
 * and that release respelled a few values otherwise. A row whose listing is under its former id
 * replaces it there, so that a feed is not doubled after an upgrade.
 */
final class FormerIds {
  private final Converter converter;
  private final Ids ids = Ids.ofContent();

  FormerIds(Converter present) {
    converter = present.former();
  }

  /** Call it in the file's order, before the row's values are respelled. */
  @Nullable String of(FileRow.Listing row) {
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

  /** Gives an item its former id if the index has a listing under that one alone. */
  static List<BulkItem> settle(List<BulkItem> batch, TargetIndex target) {
    Map<String, Stored> stored =
        target.read(
            batch.stream()
                .filter(item -> item.formerId() != null)
                .flatMap(item -> Stream.of(item.id(), requireNonNull(item.formerId())))
                .toList(),
            false);
    return batch.stream().map(item -> settle(item, stored)).toList();
  }

  private static BulkItem settle(BulkItem item, Map<String, Stored> stored) {
    String former = item.formerId();
    return former != null
            && requireNonNull(stored.get(former)).found()
            && !requireNonNull(stored.get(item.id())).found()
        ? item.as(former, item.guard())
        : item;
  }
}
