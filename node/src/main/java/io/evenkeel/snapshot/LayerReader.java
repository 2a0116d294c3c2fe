package io.evenkeel.snapshot;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.LinkedHashMap;
import java.util.List;

/** Reads any range of hashes from a stack of layers. Thread-safe. */
public final class LayerReader {
  /** About 40 MB of heap, and enough for 30 GB of listings. */
  private static final int MOST_LISTED_BLOCKS = 500_000;

  private final Cache<Layer, Layer.Contents> contents =
      Caffeine.newBuilder()
          .maximumWeight(MOST_LISTED_BLOCKS)
          .<Layer, Layer.Contents>weigher((_, each) -> each.blocks().size())
          .softValues()
          .executor(Runnable::run)
          .build();

  /** Takes the lowest layer first. Items that a higher one replaces are dropped block by block. */
  public List<Item> read(Blobs blobs, List<Layer> layers, HashRange range) {
    var byId = new LinkedHashMap<String, Item>();
    for (Layer layer : layers.reversed()) {
      Block.read(
          blobs,
          layer.name(),
          contentsOf(layer, blobs).in(range),
          Layer.ITEMS,
          block ->
              block.items().stream()
                  .filter(item -> range.contains(item.hash()))
                  .forEach(item -> byId.putIfAbsent(item.id(), item)));
    }
    return List.copyOf(byId.values());
  }

  /** The most stored bytes that {@link #read} fetches from any one of the layers. */
  public long mostFetchedBytes(Blobs blobs, List<Layer> layers, HashRange range) {
    return layers.stream()
        .mapToLong(
            layer -> contentsOf(layer, blobs).in(range).stream().mapToLong(Block::length).sum())
        .max()
        .orElse(0);
  }

  private Layer.Contents contentsOf(Layer layer, Blobs blobs) {
    Layer.Contents found = contents.getIfPresent(layer);
    if (found == null) {
      found = layer.contents(blobs); // Not under the cache's lock.
      contents.put(layer, found);
    }
    return found;
  }
}
