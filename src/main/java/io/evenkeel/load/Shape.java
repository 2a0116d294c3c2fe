package io.evenkeel.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user said about where a file's listings are. Whatever is left unsaid is detected.
 *
 * @param skipLines lines above the data or the headings, such as a title
 * @param columns the names for a table that has no headings; empty if it has them
 * @param headings the table's first row is its headings, whatever it looks like
 * @param rows the dotted path of the listings in each JSON object, or {@link Envelope#NONE}
 */
record Shape(
    ListingFile.@Nullable Format format,
    @Nullable Character separator,
    int skipLines,
    List<String> columns,
    boolean headings,
    @Nullable String rows) {
  static final Shape DETECTED = new Shape(null, null, 0, List.of(), false, null);
}
