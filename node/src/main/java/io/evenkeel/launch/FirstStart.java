package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.CoordinatorNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The step that creates a cluster by hand, as {@link FoundingTickets} do for a fixed command. An
 * empty folder cannot stand for it, since a coordinator that has lost its disk has an empty folder
 * too, and must not vote.
 */
public final class FirstStart {
  public static final String HELP =
      "Give this at the cluster's very first start, and never again, not even on a new disk.";

  private FirstStart() {}

  /** Refuses a used folder, so that the option cannot linger in a script until a disk is lost. */
  public static void prepare(ClusterConfig cluster, int coordinator, Path data) throws IOException {
    DurableFiles.createFolder(data);
    try (Stream<Path> files = Files.list(data)) {
      if (files.findAny().isPresent()) {
        throw new CommandException(data + " is not empty; run again without --new-cluster.");
      }
    }
    CoordinatorNode.create(cluster, coordinator, data);
  }
}
