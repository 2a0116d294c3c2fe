package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        new ProcessBuilder(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs -o noexec none \"$0\" && exec \"$@\"",
                temporary.toString(),
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + temporary,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                dir.resolve("records").toString())
            .redirectErrorStream(true)
            .start();

    assertThat(child.inputReader().readAllAsString()).contains("It opened.");
  }
}
