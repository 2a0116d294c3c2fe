package io.evenkeel.index.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What the bases in a folder come to, found without opening them. */
public final class BaseSizes {
  /** The table is in the last so many bytes of all but the oddest files. */
  private static final int END_BYTES = 2 * Packing.BLOCK_BYTES;

  private BaseSizes() {}

  /** The memory that they would take. */
  public static long bytesIn(Path folder) throws IOException {
    return filesIn(folder).stream().mapToLong(BaseSizes::bytesOf).sum();
  }

  /** About how many slots they have, to judge by the largest. It reads that file through. */
  public static long slotsIn(Path folder) throws IOException {
    for (Path file :
        filesIn(folder).stream()
            .sorted(Comparator.comparingLong(BaseSizes::bytesOf).reversed())
            .toList()) {
      int slots = slotsOf(file);
      if (slots > 0) {
        return (long) ((double) slots * bytesIn(folder) / Math.max(1, bytesOf(file)));
      }
    }
    return 0;
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private static long bytesOf(Path file) {
    try {
      return Footer.read(file).plainBytes();
    } catch (IOException _) {
      return 0; // It will be deleted.
    }
  }

  /** It is 0 if that cannot be told. Only a compressed file is checked as it is read. */
  private static int slotsOf(Path file) {
    try {
      Footer footer = Footer.read(file);
      if (!footer.isPacked()) {
        return 0;
      }
      ByteBuffer end = ByteBuffer.allocate(END_BYTES).order(ByteOrder.nativeOrder());
      Packing.read(
          file,
          footer,
          block -> {
            if (!end.hasRemaining()) {
              end.position(Packing.BLOCK_BYTES).compact();
            }
            end.put(block.rewind());
            return true;
          });
      int tableEnd = end.position() - Footer.BYTES;
      long tableStart = end.getLong(tableEnd) - (footer.plainBytes() - end.position());
      return tableStart < 0
          ? 0
          : Contents.CODEC
              .decode(Arrays.copyOfRange(end.array(), (int) tableStart, tableEnd))
              .size();
    } catch (IOException _) {
      return 0;
    }
  }
}
