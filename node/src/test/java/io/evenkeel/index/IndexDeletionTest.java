package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexDeletionTest {
  private static final Edition EDITION = new Edition(7, 0);

  @TempDir Path folder;

  @Test
  void countsThatAreNotedDuringADeletionLeaveNoFolder() throws Exception {
    Path own = LocalIndex.folderOf(folder, EDITION);
    Path served = Files.createDirectories(own.resolve("served"));
    for (int i = 0; i < 5000; i++) {
      Files.createFile(served.resolve(i + ".base"));
    }
    List<Path> inOrder;
    try (Stream<Path> files = Files.list(served)) {
      inOrder = files.toList();
    }
    var watching = new CountDownLatch(1);
    var noting =
        new FutureTask<Void>(
            () -> {
              watching.countDown();
              while (Files.exists(inOrder.getFirst())) {
                Thread.onSpinWait();
              }
              note(own.resolve("statistics"));
              return null;
            });
    Thread.ofPlatform().daemon().start(noting);
    watching.await();

    LocalIndex.delete(folder, EDITION);

    noting.get();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void anIndexThatHasNoFolderIsDeletedToo() throws IOException {
    LocalIndex.delete(folder, EDITION);

    assertThat(folder).isEmptyDirectory();
  }

  private static void note(Path file) throws IOException {
    try {
      Files.createFile(file);
    } catch (NoSuchFileException _) {
      // The statistics do without a note too.
    }
  }
}
