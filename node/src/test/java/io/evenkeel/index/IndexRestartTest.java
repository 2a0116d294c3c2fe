package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a restarted index keeps, and how it catches up with the store. */
class IndexRestartTest extends OneIndexedServer {
  @Test
  void aFoldThatAStopLeftUnfinishedDoesNotMakeTheStartRestAsARebuildDoes() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    Path whole = files().findFirst().orElseThrow();
    byte[] bytes = Files.readAllBytes(whole);
    Files.write(whole.resolveSibling("cut.base"), Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(isReopened()).isTrue();

    for (Path file : files().toList()) {
      Files.write(file, new byte[100]);
    }
    assertThat(isReopened()).isFalse();
  }

  @Test
  @KnownBug(value = "whole-restart-under-load", failsAt = "the groups that were read whole")
  void aStartAfterACleanStopReadsNoGroupWhole() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    server.takeWholeScans();

    server.start().refresh();

    assertThat(server.takeWholeScans()).as("the groups that were read whole").isZero();
  }

  private boolean isReopened() throws IOException {
    try (var index =
        new LocalIndex(folder, Edition.searched(server.info()), 0, () -> {}, () -> 0)) {
      return index.isReopened();
    }
  }

  @Test
  void aRestartDropsTheOlderFormsAndTheSecondCopiesThatACrashLeaves() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (Path file : files().toList()) {
      Files.copy(file, file.resolveSibling("twin.base"));
    }
    writeMany(FOLDED / 2, "driver");
    server.close();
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
  void aRestartMendsAnIndexThatWasWrong() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    makeTheIndexWrong();
    server.close();

    server.start();

    assertAgreesWithStore();
  }

  @Test
  void aSecondStopHidesNothingThatLeftASmallBaseBeforeItsGroupWasOpened() {
    server.start();
    writeOwn(40_000);
    do {
      writeOwn(500);
      server.fold();
    } while (servedLater().size() > 2 || servedLater().getLast() > 0);
    writeOwn(1100); // The delta's backup is a small base at the next start.
    server.fold();
    server.close();
    writeOwn(280);

    server.start(IndexedServer.GROUPS - 1);
    IndexedServer.await(() -> servedLater().size() == 2);
    server.close();
    server.start().refresh();

    assertThat(server.search(IndexedServer.OWN, ALL).total()).isEqualTo(server.live().size());
  }

  private void writeOwn(int count) {
    int first = server.live().size();
    IntStream.range(first, first + count).forEach(i -> write("id" + i, "nurse", 0));
  }

  /** Lets time pass, and counts the listings of each served base and then of the delta. */
  private List<Integer> servedLater() {
    server.skip(Duration.ofSeconds(30));
    return server
        .index()
        .readServed(served -> served.segments().stream().map(LiveSegment::liveCount).toList());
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
  void aRestartFromAnyEarlierStateOfTheFolderAgreesWithTheStore(long seed, @TempDir Path earlier)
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

      server.start();

      assertAgreesWithStore();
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
  void theCheckpointOfAnEarlierReleaseIsDeleted() throws IOException {
    Path checkpoint = Files.createDirectories(folder.resolve("1")).resolve("checkpoint");
    Files.createFile(checkpoint);

    server.start().refresh();

    assertThat(checkpoint).doesNotExist();
  }
}
