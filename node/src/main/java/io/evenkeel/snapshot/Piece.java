package io.evenkeel.snapshot;

import java.util.List;

/**
 * One index's listings and tombstones in one range of hashes.
 *
 * @param mark it has every write before this, and perhaps some later ones
 * @param items how many there are, and {@code itemBytes} their size before compression
 * @param layers the lowest first. One from before a group was split has a wider range
 */
public record Piece(HashRange range, Mark mark, long items, long itemBytes, List<Layer> layers) {
  private static final int MOST_LAYERS = 8;

  /**
   * The layers that the next snapshot should build on. A restore reads from every layer, so a tall
   * stack is cut back to its lowest, and one that is half out of date is given up.
   */
  public List<Layer> worthKeeping() {
    if (layers.stream().mapToLong(Layer::items).sum() > 2 * items) {
      return List.of();
    }
    return layers.size() < MOST_LAYERS ? layers : List.of(layers.getFirst());
  }
}
