package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restarted index keeps, and how it catches up with the store. */
class IndexRestartTest extends OneIndexedServer {
  @ParameterizedTest(name = "with a checkpoint: {0}")
  @ValueSource(booleans = {true, false})
  void aRestartDropsTheOlderFormsAndTheSecondCopiesThatACrashLeaves(boolean checkpointed)
      throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (Path file : files().toList()) {
      Files.copy(file, file.resolveSibling("twin.base"));
    }
    writeMany(FOLDED / 2, "driver");
    server.close();
    if (!checkpointed) {
      Files.delete(checkpoint());
    }
    server.start();
    assertAgreesWithStore();
    assertThat(ids(everything(), "nurse")).hasSize(FOLDED / 2);
  }

  @Test
  void aRestartCatchesUpWithWritesThatItMissed() {
    server.start();
    writeMany(200, "nurse");
    server.refresh();
    server.close();
    writeMany(50, "driver");
    server.write("id199", null, 0);
    write("new", "nurse", 1);

    server.start();

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(50);
  }

  @Test
  void aRestartRewritesNothingThatIsUpToDate() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    List<Path> before = files().toList();

    server.start().fold();
    server.close();

    assertThat(files()).isNotEmpty().containsExactlyInAnyOrderElementsOf(before);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void aRestartFromAnyEarlierStateOfTheFolderScansNoGroup(long seed, @TempDir Path earlier)
      throws IOException {
    var random = new Random(seed);
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (int round = 0; round < 3; round++) {
      writeAtRandom(random);
      server.fold();
      server.close();
      copyFiles(folder, earlier);
      server.start();
      writeAtRandom(random);
      server.refresh();
      server.close();
      if (random.nextBoolean()) {
        copyFiles(earlier, folder); // As if the run had been killed before it saved anything.
      }
      writeAtRandom(random);
      server.takeWholeScans();

      server.start();

      assertAgreesWithStore();
      assertThat(server.takeWholeScans()).isZero();
    }
  }

  private void writeAtRandom(Random random) {
    for (int left = random.nextInt(FOLDED / 2); left > 0; left--) {
      String id = "id" + random.nextInt(2 * FOLDED);
      server.write(id, random.nextInt(5) == 0 ? null : source("cook"), random.nextInt(3));
    }
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    IOUtils.rm(to.resolve("1"));
    try (Stream<Path> all = Files.walk(from.resolve("1"))) {
      for (Path each : all.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)));
      }
    }
  }

  @Test
  void aRunningIndexKeepsItsCheckpointWithinReachOfTheLog() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    var file = new CheckpointFile(folder.resolve("1"), "cluster", 0);
    byte[] large = source("nurse ".repeat(11_000));

    server.write("id0", large, 0);

    IndexedServer.await(
        () -> {
          Checkpoint saved = file.read();
          return saved != null
              && saved.groups().get(IndexedServer.groupOf("id0")).point().position()
                  == server.listing("id0").seqNo();
        });
    assertThat(file.read().shelves().stream().flatMap(files -> files.keySet().stream()))
        .containsExactlyInAnyOrderElementsOf(
            files().map(each -> each.getFileName().toString()).toList());
  }

  @Test
  void onlyAGroupWhoseLogNoLongerReachesTheCheckpointIsScanned() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    writeMany(100, "driver");
    server.trimLog(2);
    server.takeWholeScans();

    server.start();

    assertAgreesWithStore();
    assertThat(server.takeWholeScans()).isOne();
  }

  @Test
  void aCheckpointThatIsDamagedOrAnotherClustersIsNotUsed() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (int at : new int[] {0, 4, 7, 60, -1}) {
      server.close();
      if (at < 0) {
        server.joinCluster("another");
      } else {
        byte[] bytes = Files.readAllBytes(checkpoint());
        bytes[at] ^= 1;
        Files.write(checkpoint(), bytes);
      }
      server.takeWholeScans();

      server.start();

      assertAgreesWithStore();
      assertThat(server.takeWholeScans()).isEqualTo(IndexedServer.GROUPS);
    }
  }

  private Path checkpoint() {
    return folder.resolve("1/checkpoint");
  }
}
