package io.evenkeel.snapshot;

import io.evenkeel.runtime.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All that a finished snapshot holds. */
public record Manifest(List<Index> indexes, List<String> pinnedWords) {
  /** An index, with its definition and aliases as the map had them, and its pieces in order. */
  public record Index(IndexId id, String definition, List<Piece> pieces) {
    public Index {
      HashRange.requireAll(Lists.map(pieces, Piece::range));
    }

    public long items() {
      return pieces.stream().mapToLong(Piece::items).sum();
    }

    public long itemBytes() {
      return pieces.stream().mapToLong(Piece::itemBytes).sum();
    }

    public List<Piece> piecesIn(HashRange range) {
      return range.select(pieces, Piece::range);
    }
  }

  public Optional<Index> index(IndexId id) {
    return indexes.stream().filter(index -> index.id.equals(id)).findAny();
  }

  public Stream<Layer> layers() {
    return indexes.stream()
        .flatMap(index -> index.pieces.stream())
        .flatMap(piece -> piece.layers().stream())
        .distinct();
  }
}
