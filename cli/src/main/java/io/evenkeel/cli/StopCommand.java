package io.evenkeel.cli;

import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stop",
    description = {
      "Stop some of a folder's nodes, such as a drained server, and keep them stopped.",
      "'up' and 'start' pass over them until given --resume NODE."
    })
final class StopCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "A name, as 'status' shows it.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--dir", required = true, description = "As given to 'up' or 'start'.")
  private Path dir = Path.of("");

  @Override
  public Integer call() throws IOException {
    List<NodeFolder> nodes = NodeFolder.named(dir, names);
    try (var _ = NodeFolder.lockAllUnder(dir)) {
      for (NodeFolder node : nodes) {
        node.keepStopped(true);
      }
      NodeFolder.stop(nodes);
    }
    System.out.println("Stopped, with the data kept: " + String.join(" ", names));
    return 0;
  }
}
