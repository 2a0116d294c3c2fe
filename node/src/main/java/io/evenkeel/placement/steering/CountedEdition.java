package io.evenkeel.placement.steering;

import io.evenkeel.index.Edition;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import java.util.List;

/**
 * An edition whose words are counted and levelled. Each index has the one that is searched, and at
 * the end of a redefinition the next one too, so that its words are level from the switch.
 */
public record CountedEdition(long indexId, Schema schema, boolean searched) {
  public Edition edition() {
    return new Edition(indexId, schema.edition());
  }

  public int wordSpace() {
    return schema.wordSpace();
  }

  public static List<CountedEdition> of(IndexInfo index) {
    Schema schema = Schema.parse(index.definition());
    return schema.counted().stream()
        .map(each -> new CountedEdition(index.id(), each, each.equals(schema)))
        .toList();
  }

  public static List<CountedEdition> of(List<IndexInfo> indexes) {
    return indexes.stream().flatMap(index -> of(index).stream()).toList();
  }

  public static List<Edition> editionsOf(List<IndexInfo> indexes) {
    return of(indexes).stream().map(CountedEdition::edition).toList();
  }

  /** Whether listings have other words under a later definition of their index. */
  public static boolean differ(IndexInfo earlier, IndexInfo later) {
    return !earlier.equals(later)
        && !editionsOf(List.of(earlier)).equals(editionsOf(List.of(later)));
  }

  /** The word spaces that are counted for the first indexes, and not for the second. */
  public static List<Integer> spacesEnded(List<IndexInfo> earlier, List<IndexInfo> later) {
    List<CountedEdition> staying = of(later);
    return of(earlier).stream()
        .filter(
            old ->
                staying.stream()
                    .noneMatch(
                        each -> each.indexId == old.indexId && each.wordSpace() == old.wordSpace()))
        .map(CountedEdition::wordSpace)
        .toList();
  }
}
