package io.evenkeel.cli;

import io.evenkeel.tools.local.NodeFolder;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop the nodes that 'up' or 'start' started in a folder.")
final class DownCommand implements Runnable {
  @Option(names = "--dir", required = true, description = "The folder. Its data is kept.")
  private Path dir = Path.of("");

  @Override
  public void run() {
    int stopped = NodeFolder.stop(NodeFolder.allUnder(dir));
    System.out.println("Stopped " + stopped + " nodes. Their data is still in " + dir + ".");
  }
}
