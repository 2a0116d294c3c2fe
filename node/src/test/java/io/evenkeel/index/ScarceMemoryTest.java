package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.BaseMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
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

  private void await(BooleanSupplier condition) {
    IndexedServer.await(
        () -> {
          server.skip(Duration.ofSeconds(5));
          return condition.getAsBoolean();
        });
  }
}
