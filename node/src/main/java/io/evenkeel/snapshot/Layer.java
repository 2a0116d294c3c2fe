package io.evenkeel.snapshot;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Items in order of hash, each of which replaces what lower layers have for its id. Those of one
 * hash, which is nearly always one id, share a block and a fingerprint.
 *
 * @param name its files are this, a dot and an ending
 * @param storedBytes the size of them all
 */
public record Layer(String name, long items, int files, long storedBytes) {
  record Items(List<Item> items) {}

  record Listed(HashRange range, Block block) {}

  record Contents(List<Listed> blocks) {
    List<Block> in(HashRange range) {
      return Lists.map(range.select(blocks, Listed::range), Listed::block);
    }
  }

  /** Each hash, and after it a hash of its items. The next snapshot finds what changed by these. */
  record Fingerprints(long[] pairs) {}

  static final ValueFormat<Items> ITEMS = ValueFormat.of(Items.class);
  static final ValueFormat<Contents> CONTENTS = ValueFormat.of(Contents.class);
  static final ValueFormat<Fingerprints> FINGERPRINTS = ValueFormat.of(Fingerprints.class);

  /** The name of the layer, or the like, that a file is part of. */
  static String nameOf(String file) {
    return file.substring(0, Math.max(0, file.lastIndexOf('.')));
  }

  public static long fingerprint(List<Item> ofOneHash) {
    byte[] bytes = ITEMS.codec().encode(new Items(ofOneHash));
    return Hashes.of(bytes, 0, bytes.length);
  }

  /** The fingerprint of each hash in the range, as the highest of the layers has it. */
  public static LongLongHashMap fingerprints(Blobs blobs, List<Layer> layers, HashRange range) {
    var byHash = new LongLongHashMap();
    for (Layer layer : layers) {
      long[] pairs = FINGERPRINTS.read(blobs, layer.name + ".fingerprints").pairs;
      for (int i = 0; i < pairs.length; i += 2) {
        if (range.contains(pairs[i])) {
          byHash.put(pairs[i], pairs[i + 1]);
        }
      }
    }
    return byHash;
  }

  /**
   * Reads all that a restore of the range would, and throws {@link Damage} if any of it is not as
   * written.
   */
  public void verify(Blobs blobs, HashRange range, Permit permit) {
    Block.readPacked(
        blobs,
        name,
        contents(blobs).in(range),
        (place, bytes) -> {
          permit.require();
          ValueFormat.verify(place, bytes);
        });
  }

  Contents contents(Blobs blobs) {
    return CONTENTS.read(blobs, name + ".contents");
  }

  /** Writes a new layer into a folder. */
  public static final class Writer {
    /** A restore reads a hundred listings from one place, and all of each block that it touches. */
    private static final int BLOCK_BYTES = 64 << 10;

    private static final int BLOCK_ITEMS = 128;

    private final Blobs blobs;
    private final String name;
    private final Block.Writer files;
    private final List<Listed> blocks = new ArrayList<>();
    private final LongArrayList fingerprints = new LongArrayList();
    private final List<Item> block = new ArrayList<>();
    private long blockBytes;
    private long items;

    public Writer(Blobs blobs, String folder) {
      this.blobs = blobs;
      name = folder + SnapshotId.unique();
      files = new Block.Writer(blobs, name);
    }

    /** Takes all the items of a hash that is above those so far. */
    public void add(List<Item> ofOneHash) {
      fingerprints.add(ofOneHash.getFirst().hash(), fingerprint(ofOneHash));
      for (Item item : ofOneHash) {
        block.add(item);
        blockBytes += item.bytes();
        items++;
      }
      if (blockBytes >= BLOCK_BYTES || block.size() >= BLOCK_ITEMS) {
        endBlock();
      }
    }

    private void endBlock() {
      if (!block.isEmpty()) {
        var range = new HashRange(block.getFirst().hash(), block.getLast().hash());
        blocks.add(new Listed(range, files.add(ITEMS, new Items(block))));
        block.clear();
        blockBytes = 0;
      }
    }

    /** Returns those layers with this one on top, unless it is empty. */
    public List<Layer> finishOn(List<Layer> lower) {
      if (items == 0) {
        return lower;
      }
      endBlock();
      files.flush();
      long bytes =
          blocks.stream().mapToLong(each -> each.block.length()).sum()
              + CONTENTS.write(blobs, name + ".contents", new Contents(blocks))
              + FINGERPRINTS.write(
                  blobs, name + ".fingerprints", new Fingerprints(fingerprints.toArray()));
      return Stream.concat(
              lower.stream(),
              Stream.of(new Layer(name, items, blocks.getLast().block.file() + 3, bytes)))
          .toList();
    }
  }
}
