package io.evenkeel.snapshot;

import io.evenkeel.map.IndexInfo;

/** Tells an index from every other that this cluster or another has held. */
public record IndexId(String name, long number, long createdMillis) {
  public static IndexId of(IndexInfo index) {
    return new IndexId(index.name(), index.id(), index.createdMillis());
  }
}
