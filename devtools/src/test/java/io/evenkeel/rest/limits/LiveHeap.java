package io.evenkeel.rest.limits;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Weighs what a running node's heap holds after a full collection. */
final class LiveHeap {
  private LiveHeap() {}

  static long bytesOf(Path node) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Files.readString(node.resolve("pid")).split("\\s", 2)[0];
    try (var lines = new ProcessBuilder(jcmd, pid, "GC.class_histogram").start().inputReader()) {
      String total = lines.lines().toList().getLast();
      return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
    }
  }
}
