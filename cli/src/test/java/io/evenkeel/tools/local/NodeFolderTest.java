package io.evenkeel.tools.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
  @TempDir Path dir;

  @Test
  void aPidThatNowBelongsToAnotherProcessIsNeverSignalled() throws IOException {
    NodeFolder node = NodeFolder.of(dir, "server-1");
    Process neighbour = startAs(NodeFolder.of(dir, "server-10"), node);
    try {
      node.kill();

      assertThat(NodeFolder.stop(NodeFolder.allUnder(dir))).isZero();
      assertThat(neighbour.isAlive()).isTrue();
    } finally {
      neighbour.destroyForcibly();
    }
  }

  @Test
  void aPausedNodeIsStoppedThroughAnyPathToItsFolder() throws IOException {
    NodeFolder node = NodeFolder.of(dir, "server-1");
    Process process = startAs(node, node);
    try {
      node.pause();
      Path link = Files.createSymbolicLink(dir.resolve("link"), dir);

      assertThat(NodeFolder.stop(NodeFolder.allUnder(link))).isOne();
      assertThat(process.onExit().join().exitValue()).isEqualTo(128 + 15);
    } finally {
      process.destroyForcibly();
    }
  }

  /** The signal only takes effect once the process gets a core, so it is kept from one. */
  @Test
  void aStarvedNodeHasStoppedByTheTimeThatItIsPaused() throws IOException {
    NodeFolder node = NodeFolder.of(dir, "server-1");
    Process process = startAs(node, node);
    Process busy = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    try {
      Path status = Path.of("/proc/" + process.pid() + "/status");
      String core =
          Files.readString(status).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
      String starve =
          "taskset -pc %1$s %2$d && taskset -pc %1$s %3$d && chrt --batch -p 0 %3$d"
              .formatted(core, busy.pid(), process.pid());
      assertThat(new ProcessBuilder("sh", "-c", starve).start().onExit().join().exitValue())
          .isZero();

      for (int round = 0; round < 40; round++) {
        node.pause();
        assertThat(Files.readString(status)).contains("(stopped)");
        node.resume();
      }
    } finally {
      busy.destroyForcibly();
      process.destroyForcibly();
    }
  }

  /** Starts a process that looks like one node, and writes its pid into another's folder. */
  private static Process startAs(NodeFolder looksLike, NodeFolder recordedIn) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", "echo; read -r line", looksLike.dataArgument(), "--name=x")
            .start();
    assertThat(process.getInputStream().read()).isEqualTo('\n');
    Files.createDirectories(recordedIn.dir());
    Files.writeString(recordedIn.pidFile(), process.pid() + "\n");
    return process;
  }
}
