package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.analysis.TextLibraries;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An index whose files are damaged or removed is rebuilt from the store. */
class DamagedIndexTest extends OneIndexedServer {
  enum Damaged {
    COPY,
    MAPPED_FILE
  }

  @ParameterizedTest
  @EnumSource
  void aBaseThatIsDamagedWhileItIsOpenIsNotFoldedIntoTheNext(Damaged part) throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    damage(part);
    writeMany(FOLDED / 2, "driver");
    // The clock stays short of the next patrol, so it is the fold that finds the damage.
    server.skip(Duration.ofSeconds(30));
    awaitRepair(FOLDED / 2, Duration.ofMillis(1));
  }

  @ParameterizedTest
  @EnumSource
  void aBaseThatIsDamagedWhileNothingIsWrittenIsFoundAndRebuilt(Damaged part) throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    damage(part);
    awaitRepair(FOLDED, Duration.ofSeconds(30));
  }

  @Test
  void aBaseThatHasJustBeenDamagedGivesNoWrongHit() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    turnNursesIntoPurses();

    assertThat(nursesFound()).as("the nurses found").isEqualTo(FOLDED);
  }

  private void turnNursesIntoPurses() throws IOException {
    for (Path file : files().toList()) {
      BaseMemory.unpack(file);
      int at = new String(Files.readAllBytes(file), ISO_8859_1).indexOf("nurse");
      try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.wrap("purse".getBytes(UTF_8)), at);
      }
    }
  }

  private void damage(Damaged part) throws IOException {
    switch (part) {
      case COPY -> forEachBase(base -> BaseMemory.replace(base, "nurse", "purse"));
      case MAPPED_FILE -> {
        forEachBase(BaseMemory::starve);
        turnNursesIntoPurses();
      }
    }
  }

  private long nursesFound() {
    try (View view = server.index().open(server.current(), everything())) {
      return IndexedServer.search(view, Plan.of(new Node.Term("title", "nurse", 1, 1), 0)).total();
    }
  }

  private void forEachBase(Consumer<Base> action) {
    try (View view = server.index().open(server.current(), everything())) {
      for (var shown : view.segments()) {
        if (shown.segment() instanceof Base base) {
          action.accept(base);
        }
      }
    }
  }

  private void awaitRepair(int listings, Duration step) {
    IndexedServer.await(
        () -> {
          server.skip(step);
          return nursesFound() == listings;
        });
    assertAgreesWithStore();
    assertThat(ids(everything(), "purse")).isEmpty();
  }

  @Test
  void aDamagedIndexIsRebuilt() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    Path largest =
        files().max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);

    server.start();

    assertAgreesWithStore();
    server.close();
    assertThat(Files.exists(largest) ? Files.readAllBytes(largest) : null).isNotEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 24, 1 << 8})
  void termsThatAnotherJavaOrLuceneMadeAreMadeAgain(int step) throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    turnNursesIntoPurses();
    for (Path file : files().toList()) {
      byte[] bytes = Files.readAllBytes(file);
      ByteBuffer whole = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
      whole.putInt(bytes.length - 3 * Integer.BYTES, TextLibraries.STAMP - step);
      var checksum = new CRC32C();
      checksum.update(bytes, 0, bytes.length - Integer.BYTES);
      whole.putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
      Files.write(file, bytes);
    }

    server.start().refresh();

    assertThat(nursesFound()).isEqualTo(FOLDED);
  }

  @Test
  void filesThatAreCutShortOrDamagedAtEitherEndAreDroppedAndCostNoRebuild() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    List<Path> whole = files().toList();
    Path model = whole.getFirst();
    byte[] bytes = Files.readAllBytes(model);
    for (int length : new int[] {0, 7, 100, bytes.length / 2, bytes.length - 1}) {
      Files.write(model.resolveSibling("cut-" + length + ".base"), Arrays.copyOf(bytes, length));
    }
    for (int offset = 0; offset < 40; offset++) {
      for (int at : new int[] {offset, bytes.length - 1 - offset}) {
        byte[] damaged = bytes.clone();
        damaged[at] ^= 0x40;
        Files.write(model.resolveSibling("damaged-" + at + ".base"), damaged);
      }
    }

    server.start().fold();

    assertAgreesWithStore();
    assertThat(files()).containsExactlyInAnyOrderElementsOf(whole);
  }

  @Test
  void anIndexThatIsRemovedFileByFileIsRebuiltWhileTheServerRuns() throws IOException {
    server.start();
    writeMany(200, "nurse");
    server.refresh();

    removeAsRmDoes(folder.resolve("1").toFile());
    writeMany(FOLDED, "driver");
    server.fold();
    IndexedServer.await(() -> Files.exists(folder.resolve("1")));

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(FOLDED);
  }

  /** A folder stays if the server writes a file into it meanwhile. */
  private static void removeAsRmDoes(File file) {
    for (File within : Objects.requireNonNullElse(file.listFiles(), new File[0])) {
      removeAsRmDoes(within);
    }
    var _ = file.delete();
  }

  @Test
  void anIndexWhoseFolderVanishesIsRebuiltWhileTheServerRuns(@TempDir Path elsewhere)
      throws IOException {
    server.start();
    writeMany(200, "nurse");
    server.refresh();

    Files.move(folder.resolve("1"), elsewhere.resolve("1"));
    writeMany(FOLDED, "driver");
    server.fold();
    IndexedServer.await(() -> Files.exists(folder.resolve("1")));

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(FOLDED);
  }

  @Test
  void anIndexThatKeepsFailingSaysSoAndIsEmptiedWithinItsFolder(@TempDir Path elsewhere)
      throws IOException {
    Path link = Files.createSymbolicLink(elsewhere.resolve("index"), folder);
    Files.writeString(folder.resolve("1"), "in the way of the index's own folder");
    server = new IndexedServer(link, Sample.MAPPINGS).start();
    writeMany(200, "nurse");

    IndexedServer.await(() -> skipped(Duration.ofSeconds(1)).isFailing());
    IndexedServer.await(() -> !skipped(Duration.ofSeconds(10)).isFailing());

    assertAgreesWithStore();
    assertThat(link).isSymbolicLink();
  }

  private ServerIndex skipped(Duration time) {
    server.skip(time);
    return server.index();
  }
}
