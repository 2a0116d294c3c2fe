package io.evenkeel.rest.index;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Analyzers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bounds the analyzers of all indexes together, since every node holds them all. */
final class AnalysisLimit {
  /** Just under a fifth of a server's default heap. */
  private static final long MOST_MEBIBYTES = 96;

  private AnalysisLimit() {}

  /**
   * Throws a 400 if a definition would add to the analyzers, and leave them past the limit.
   *
   * @param replaced the index that is to have it, or null for a new one
   */
  static void check(Catalog catalog, @Nullable OpenIndex replaced, Schema wanted) {
    Stream<Schema> kept =
        catalog.all().stream()
            .filter(index -> replaced == null || index.id() != replaced.id())
            .map(OpenIndex::schema);
    long after = bytesOf(Stream.concat(kept, Stream.of(wanted)));
    if (after > MOST_MEBIBYTES << 20
        && after > bytesOf(catalog.all().stream().map(OpenIndex::schema))) {
      throw ApiException.badRequest(
          "the analyzers of all indexes together are limited to %d MiB, but would take %d"
              .formatted(MOST_MEBIBYTES, Math.ceilDiv(after, 1 << 20)));
    }
  }

  /** Definitions with the same {@code analysis} share their analyzers. */
  private static long bytesOf(Stream<Schema> schemas) {
    return schemas
        .flatMap(schema -> Stream.concat(Stream.of(schema), Stream.ofNullable(schema.next())))
        .map(Schema::analyzers)
        .distinct()
        .mapToLong(Analyzers::bytes)
        .sum();
  }
}
