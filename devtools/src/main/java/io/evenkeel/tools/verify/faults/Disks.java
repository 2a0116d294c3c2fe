package io.evenkeel.tools.verify.faults;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Faults of one node's disk. */
final class Disks {
  private static final int DAMAGED_BYTES = 64;
  private static final int LOG_ROOM_BYTES = 16 << 10;

  private Disks() {}

  static void empty(Stage stage, NodeFolder node) throws IOException {
    node.kill();
    IOUtils.rm(node.data());
    stage.linger();
    stage.cluster.startAll();
  }

  /** The node comes back with a copy of its disk from some seconds before. */
  static void rollBack(Stage stage, NodeFolder node) throws IOException {
    Path backup = node.dir().resolve("backup");
    Stage.freeze(List.of(node), () -> copy(node.data(), backup));
    // Changes the map too, so that a coordinator's copy is out of date.
    stage.crash(List.of(stage.pick("server")));
    stage.awaitGreen();
    node.kill();
    IOUtils.rm(node.data());
    Files.move(backup, node.data());
    stage.cluster.startAll();
  }

  /** For a while no file of a server can grow much past its log, as on a nearly full disk. */
  static void fill(Stage stage) throws IOException {
    NodeFolder server = stage.pick("server");
    long pid = server.process().orElseThrow().pid();
    limitFileSize(pid, Long.toString(Files.size(server.log()) + LOG_ROOM_BYTES));
    stage.linger();
    limitFileSize(pid, "unlimited");
  }

  /** A coordinator can write nothing while a server's crash changes the map. */
  static void fillCoordinator(Stage stage) throws IOException {
    long pid = stage.pick("coordinator").process().orElseThrow().pid();
    limitFileSize(pid, "0");
    stage.crash(stage.pick(1, "server"));
    limitFileSize(pid, "unlimited");
  }

  private static void limitFileSize(long pid, String bytes) throws IOException {
    Process command =
        new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + bytes + ":").start();
    if (command.onExit().join().exitValue() != 0) {
      throw new CommandException("prlimit failed on process " + pid + ", which may have exited.");
    }
  }

  /** Overwrites a few bytes in about half of the files in one of a server's folders. */
  static void damage(Stage stage, String folder) throws IOException {
    NodeFolder server = stage.pick("server");
    server.kill();
    var random = new Random(stage.random.nextLong());
    for (Path file : walk(server.data().resolve(folder))) {
      if (Files.isRegularFile(file) && Files.size(file) > DAMAGED_BYTES && random.nextBoolean()) {
        var noise = new byte[DAMAGED_BYTES];
        random.nextBytes(noise);
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
          out.seek(random.nextLong(out.length() - DAMAGED_BYTES));
          out.write(noise);
        }
      }
    }
    stage.cluster.startAll();
  }

  private static void copy(Path from, Path to) {
    try {
      for (Path path : walk(from)) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Folders come before their files. */
  private static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
