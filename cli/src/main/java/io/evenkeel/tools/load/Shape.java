package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the user said about where a file's listings are. Whatever is left unsaid is detected.
 *
 * @param skipLines lines above the data or the headings, such as a title
 * @param columns the names for a table that has no headings; empty if it has them
 * @param headings the table's first row is its headings, whatever it looks like
 * @param quotes whether a table's cells may be quoted, as in CSV
 * @param escapes whether a table's backslashes escape, as in a database's dump
 * @param rows the dotted paths of the listings in XML or each JSON object, or {@link Envelope#NONE}
 * @param sheet the name of a workbook's sheet
 * @param noNotices every object or row there is a listing, however odd
 * @param hiddenRows whether the rows that a sheet hides are listings
 * @param mapped the index's fields, which a table's headings may name
 */
record Shape(
    ListingFile.@Nullable Format format,
    @Nullable Character separator,
    int skipLines,
    List<String> columns,
    boolean headings,
    @Nullable Boolean quotes,
    @Nullable Boolean escapes,
    List<String> rows,
    @Nullable String sheet,
    boolean noNotices,
    @Nullable Boolean hiddenRows,
    Map<String, JsonNode> mapped) {
  static final Shape DETECTED =
      new Shape(
          null, null, 0, List.of(), false, null, null, List.of(), null, false, null, Map.of());
}
