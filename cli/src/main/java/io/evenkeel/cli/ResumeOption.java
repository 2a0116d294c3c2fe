package io.evenkeel.cli;

import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Undoes {@code stop}: a picocli mixin for the commands that start a folder's nodes. */
final class ResumeOption {
  @Option(
      names = "--resume",
      paramLabel = "NODE",
      description = "Start a node that 'stop' stopped.")
  private List<String> names = new ArrayList<>();

  /** Lets the named nodes start again. */
  void apply(Path dir) throws IOException {
    for (NodeFolder node : names.isEmpty() ? List.<NodeFolder>of() : NodeFolder.named(dir, names)) {
      node.keepStopped(false);
    }
  }

  static void reportKeptStopped(List<NodeFolder> nodes) {
    nodes.stream()
        .filter(NodeFolder::isKeptStopped)
        .forEach(
            node ->
                System.out.printf("%1$s stays stopped; --resume %1$s starts it.%n", node.name()));
  }
}
