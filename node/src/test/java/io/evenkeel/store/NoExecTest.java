package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoExecTest {
  /** Opens a store in that folder. */
  public static void main(String[] args) {
    RocksDisk.open(Path.of(args[0])).close();
    System.out.println("It opened.");
  }

  @Test
  void aStoreOpensThoughNothingInTheTemporaryFolderMayRun(@TempDir Path dir) throws IOException {
    Path temporary = Files.createDirectory(dir.resolve("tmp"));
    Process child =
        Tmpfs.run(
            temporary,
            "noexec",
            getClass(),
            List.of("-Djava.io.tmpdir=" + temporary),
            dir.resolve("records").toString());

    assertThat(child.inputReader().readAllAsString()).contains("It opened.");
  }
}
