package io.evenkeel.index.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyRoomTest {
  private static final long AMPLE = 1L << 40;

  private volatile long spareBytes = AMPLE;
  private final CopyRoom room = new CopyRoom(() -> spareBytes, 0, true);
  private BaseFile file;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("base");
    try (var out = new FileWriter(path, room, Packing.QUICK, new Cancellation())) {
      out.section(MemorySegment.ofArray(new SplittableRandom(1).longs(700_000).toArray()));
      file = out.finish(new byte[1]);
    }
  }

  @AfterEach
  void close() {
    file.close();
  }

  @Test
  void aCopyGivesWayAndComesBackUnseenByItsReaders() {
    var exchanges =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 50; i++) {
                assertThat(isCopiedWith(-1)).isFalse();
                assertThat(isCopiedWith(file.bytes())).isFalse();
                assertThat(isCopiedWith(AMPLE)).isTrue();
                assertThat(isCopiedWith(0)).isTrue();
              }
            });
    boolean intact = true;
    while (!exchanges.isDone()) {
      intact &= file.isIntact(new Cancellation());
    }
    exchanges.join();

    assertThat(intact).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyNeverGivesWayToADamagedFile(boolean cutShort) throws IOException {
    try (var damaged = new RandomAccessFile(file.path().toFile(), "rw")) {
      if (cutShort) {
        damaged.setLength(1000);
      } else {
        damaged.write(1);
      }
    }

    assertThat(isCopiedWith(-1)).isTrue();
    assertThat(file.isIntact(new Cancellation())).isTrue();
  }

  @Test
  void damageDoesNotReachABaseThatHasNoRoom() throws IOException {
    var unmapped = new CopyRoom(() -> spareBytes, 0, false);
    BaseFile open = BaseFile.open(file.path(), unmapped, new Cancellation());
    spareBytes = -1;
    unmapped.shrink();
    assertThatThrownBy(() -> BaseFile.open(file.path(), unmapped, new Cancellation()))
        .isInstanceOf(NoMemoryException.class);
    try (var damaged = new RandomAccessFile(file.path().toFile(), "rw")) {
      damaged.write(1);
      assertThat(open.isIntact(new Cancellation())).as("what searches read").isTrue();
      damaged.setLength(0);
      assertThat(open.isIntact(new Cancellation())).as("once the file is cut short").isTrue();
    } finally {
      open.close();
    }
  }

  private boolean isCopiedWith(long spare) {
    spareBytes = spare;
    room.shrink();
    room.grow();
    return file.isCopied();
  }
}
