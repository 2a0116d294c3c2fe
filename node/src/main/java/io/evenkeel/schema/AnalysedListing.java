package io.evenkeel.schema;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A listing's values as the search index holds them: see {@link LuceneLayout}. The router makes it
 * while it checks the listing, and it travels {@linkplain Schema#pack packed} beside the write, so
 * no member analyses the listing again. It is never stored.
 *
 * @param tokens the text and keyword fields that have a value
 * @param children by path, its nested objects in order. Those within them are their own children
 */
public record AnalysedListing(
    List<FieldTokens> tokens,
    List<Numbers> numbers,
    Map<String, float[]> vectors,
    Map<String, List<AnalysedListing>> children) {
  /** One field's stored numbers or encoded points, in the order given. */
  public record Numbers(String field, boolean points, long[] values) {}

  /** Its placement words, in that {@linkplain WordKeys word space}. */
  public PlacementWords words(int space) {
    return new PlacementWords(children.isEmpty() ? tokens : allTokens().toList(), space);
  }

  private Stream<FieldTokens> allTokens() {
    return Stream.concat(
        tokens.stream(),
        children.values().stream().flatMap(List::stream).flatMap(AnalysedListing::allTokens));
  }
}
