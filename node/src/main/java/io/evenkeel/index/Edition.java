package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names one search index: an index as one {@linkplain Schema#edition edition} of its definition
 * reads it.
 */
public record Edition(long indexId, int number) {
  /** The one that searches use. */
  public static Edition searched(IndexInfo index) {
    return new Edition(index.id(), Schema.parse(index.definition()).edition());
  }

  /** The one that is being built, if any. */
  public static @Nullable Edition next(IndexInfo index) {
    Schema next = Schema.parse(index.definition()).next();
    return next == null ? null : new Edition(index.id(), next.edition());
  }

  /** Those that are searched or being built. */
  public static List<Edition> all(ClusterMap map) {
    return map.indexes().stream()
        .flatMap(index -> Stream.concat(Stream.of(searched(index)), Stream.ofNullable(next(index))))
        .toList();
  }

  public boolean isSearched(ClusterMap map) {
    IndexInfo index = map.index(indexId);
    return index != null && equals(searched(index));
  }

  /** Whether the map shows that it is no longer searched or built, and never will be again. */
  public boolean hasEnded(ClusterMap map) {
    IndexInfo index = map.index(indexId);
    return index == null
        ? map.hasDeleted(indexId)
        : number <= index.mappingVersion() && !equals(searched(index)) && !equals(next(index));
  }

  public String folderName() {
    return number == 0 ? Long.toString(indexId) : indexId + "-" + number;
  }
}
