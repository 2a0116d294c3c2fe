package io.evenkeel.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;

/** Tells an index from every other that this cluster or another has held. */
public record IndexId(String name, long number, long createdMillis) {
  public static IndexId of(IndexInfo index) {
    return new IndexId(index.name(), index.id(), index.createdMillis());
  }

  /** Whether that cluster has the index, or has deleted it. */
  public boolean isOf(ClusterMap map) {
    IndexInfo live = map.index(number);
    return (live != null && live.createdMillis() == createdMillis)
        || map.lineage().deleted().contains(new Lineage.Deleted(number, createdMillis));
  }
}
