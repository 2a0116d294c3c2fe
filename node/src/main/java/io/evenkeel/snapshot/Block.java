package io.evenkeel.snapshot;

import io.evenkeel.snapshot.blob.Blobs;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Where one packed value lies in a row of files, {@code NAME.0}, {@code NAME.1} and so on. */
public record Block(int file, int offset, int length) {
  /** Appends values to such a row. */
  static final class Writer {
    private static final int FILE_BYTES = 4 << 20;

    private final Blobs blobs;
    private final String name;
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private int file;

    Writer(Blobs blobs, String name) {
      this.blobs = blobs;
      this.name = name;
    }

    <T> Block add(ValueFormat<T> packing, T value) {
      byte[] bytes = packing.pack(place(name, file, unwritten.size()), value);
      var block = new Block(file, unwritten.size(), bytes.length);
      unwritten.writeBytes(bytes);
      if (unwritten.size() >= FILE_BYTES) {
        flush();
      }
      return block;
    }

    void flush() {
      if (unwritten.size() > 0) {
        blobs.write(name + "." + file++, unwritten.toByteArray());
        unwritten.reset();
      }
    }
  }

  /** Reads blocks that were written one after another, with one request for each file. */
  static <T> void read(
      Blobs blobs, String name, List<Block> blocks, ValueFormat<T> packing, Consumer<T> reader) {
    readPacked(blobs, name, blocks, (place, bytes) -> reader.accept(packing.unpack(place, bytes)));
  }

  /** The same, but gives each block's place and its bytes as they are stored. */
  static void readPacked(
      Blobs blobs, String name, List<Block> blocks, BiConsumer<String, byte[]> reader) {
    for (List<Block> run :
        blocks.stream()
            .collect(Collectors.groupingBy(Block::file, TreeMap::new, Collectors.toList()))
            .values()) {
      int start = run.getFirst().offset;
      int length = run.getLast().offset + run.getLast().length - start;
      String file = name + "." + run.getFirst().file;
      byte[] bytes = blobs.read(file, start, length);
      if (bytes == null || bytes.length != length) {
        throw new Damage(file, "is missing or cut short");
      }
      for (Block block : run) {
        int from = block.offset - start;
        reader.accept(
            place(name, block.file, block.offset),
            Arrays.copyOfRange(bytes, from, from + block.length));
      }
    }
  }

  private static String place(String name, int file, int offset) {
    return name + "." + file + " at byte " + offset;
  }
}
