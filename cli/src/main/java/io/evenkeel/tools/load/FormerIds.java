package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;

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

  /** Call it in the file's order, with {@link FileRow.Listing#written}. */
  String of(ObjectNode written) {
    return ids.fromContent(converter.forId(written));
  }
}
