package io.evenkeel.index;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.SpareMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A server searches only bases that it has checked in its own memory. */
class ScarceMemoryTest extends OneIndexedServer {
  private Runnable giveMemoryBack = () -> {};

  @AfterEach
  void restore() {
    giveMemoryBack.run();
  }

  @Test
  void anIndexThatDoesNotFitIsRefusedAndKeptUntilItDoes() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    List<Path> bases = files().toList();

    giveMemoryBack = BaseMemory.exhaust();
    server.start();
    await(() -> server.indexes().lacksMemory());
    for (int retries = 0; retries < 10; retries++) {
      server.skip(Duration.ofSeconds(30));
      write("meanwhile" + retries, "cook", 0);
      try (View view = server.index().open(server.current(), everything())) {
        assertThat(view.refused()).hasSize(IndexedServer.GROUPS);
      }
    }
    assertThat(server.index().isFailing()).isFalse();
    assertThat(files()).containsExactlyInAnyOrderElementsOf(bases);

    giveMemoryBack.run();
    await(() -> !server.indexes().lacksMemory());
    assertAgreesWithStore();
  }

  @Test
  void aFoldThatDoesNotFitWaitsWhileItsListingsAreSearched() throws IOException {
    giveMemoryBack = BaseMemory.exhaust();
    server.start();
    writeMany(FOLDED, "nurse");
    await(() -> server.indexes().lacksMemory());

    assertAgreesWithStore();
    assertThat(files()).isEmpty();

    giveMemoryBack.run();
    await(() -> !server.indexes().lacksMemory());
    server.fold();
    assertThat(files()).isNotEmpty();
    assertAgreesWithStore();
  }

  @Test
  void aServerSaysThatItsNextFoldWillNotFitBeforeOneIsDue() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    assertThat(server.indexes().lacksMemory()).isFalse();

    giveMemoryBack = BaseMemory.exhaust();
    await(() -> server.indexes().lacksMemory());
    assertAgreesWithStore();

    giveMemoryBack.run();
    await(() -> !server.indexes().lacksMemory());
  }

  @Test
  void aClosedIndexOpensOnceEnoughOfItsListingsHaveBeenDeleted() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    long bytes = LocalIndex.bytesToOpen(folder, Edition.searched(server.info()));
    assertThat(LocalIndex.slotsInFiles(folder, Edition.searched(server.info())))
        .isBetween(FOLDED / 2L, 2L * FOLDED);

    giveMemoryBack = BaseMemory.assureOnly(bytes / 2);
    server.start();
    await(() -> !server.indexes().broken().isEmpty());
    assertThat(server.indexes().memory())
        .as("a closed index refuses no write")
        .isEqualTo(Level.LOW);
    for (int i = 100; i < FOLDED; i++) {
      server.write("id" + i, null, 0);
    }

    await(() -> server.indexes().broken().isEmpty());
    assertAgreesWithStore();
  }

  @Test
  void listingsThatAreOnlyInDeltasFillTheMemoryToo() {
    giveMemoryBack = BaseMemory.limitAll(() -> SpareMemory.RESERVE_BYTES / 2 + (1 << 20));
    server.start();
    write("first", "nurse", 0);
    await(() -> server.indexes().memory() == Level.LOW);

    for (int i = 0; i < 200; i++) {
      int first = 1000 * i;
      write(
          "id" + i,
          IntStream.range(first, first + 1000).mapToObj(n -> "w" + n).collect(joining(" ")),
          0);
    }

    await(() -> server.indexes().memory() == Level.FULL);
    assertAgreesWithStore();
  }

  private void await(BooleanSupplier condition) {
    IndexedServer.await(
        () -> {
          server.skip(Duration.ofSeconds(5));
          return condition.getAsBoolean();
        });
  }
}
