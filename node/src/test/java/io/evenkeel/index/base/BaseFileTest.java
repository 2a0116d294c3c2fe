package io.evenkeel.index.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BaseFileTest {
  private static final byte[] TABLE = {1, 2, 3};

  /** What {@link #write} adds to its longs, with the padding of two sections. */
  private static final int OTHER_BYTES = 2 * 128 + TABLE.length + Footer.BYTES;

  @TempDir Path folder;
  private long spareBytes = 1L << 40;
  private final CopyRoom room = new CopyRoom(() -> spareBytes, 0, false);

  @Test
  void whatAFoldServesIsWhatARestartReadsWhereverTheFooterMeetsABlocksEnd() throws IOException {
    int longs = (Packing.BLOCK_BYTES - 2 * 128 - 64) / Long.BYTES;
    for (int table = 43; table <= 65; table++) {
      Path path = folder.resolve("base" + table);
      BaseFile written = write(path, longs, new byte[table]);
      BaseFile read = BaseFile.open(path, room, new Cancellation());

      assertThat(memory(read).mismatch(memory(written))).isEqualTo(-1);
      assertThat(read.table()).hasSize(table);
      assertThat(Files.size(path)).isLessThan(read.bytes() / 2);
      written.close();
      read.close();
    }
  }

  @Test
  void noFlippedBitPassesNorLooksLikeALackOfMemory() throws IOException {
    Path path = folder.resolve("base");
    write(path, 64, TABLE).close();
    byte[] whole = Files.readAllBytes(path);
    spareBytes = 2 * Packing.BLOCK_BYTES;

    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(path, damaged);

      assertThatThrownBy(() -> BaseFile.open(path, room, new Cancellation()), "bit %d", bit)
          .isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void aCompressedFileCanBeMappedOnceThatIsAllowed() throws IOException {
    Path path = folder.resolve("base");
    write(path, 400_000, TABLE).close();

    BaseFile mapped = BaseFile.open(path, new CopyRoom(() -> -1, 0, true), new Cancellation());

    assertThat(mapped.isCopied()).isFalse();
    assertThat(mapped.table()).isEqualTo(TABLE);
    assertThat(Files.size(path)).isEqualTo(Long.BYTES * 400_000 + OTHER_BYTES);
    assertThat(folder.toFile().list()).containsExactly("base");
    mapped.close();
  }

  @Test
  void aFoldStopsOnceMemoryRunsOut() {
    spareBytes = 0;

    assertThatThrownBy(() -> write(folder.resolve("base"), 400_000, TABLE))
        .isInstanceOf(NoMemoryException.class);
  }

  private BaseFile write(Path path, int longs, byte[] table) throws IOException {
    try (var out = new FileWriter(path, room, Packing.THOROUGH, new Cancellation())) {
      out.section(MemorySegment.ofArray(new SplittableRandom(1).longs(longs, 0, 100).toArray()));
      return out.finish(table);
    }
  }

  private static MemorySegment memory(BaseFile file) {
    return MemorySegment.ofAddress(file.address()).reinterpret(file.bytes());
  }
}
