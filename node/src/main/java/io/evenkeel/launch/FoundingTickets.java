package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.CoordinatorNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one fixed command both found a cluster and restart it. Empty disks cannot show whether they
 * are a new cluster's, so a coordinator founds only with a ticket from {@code init}. It must delete
 * the ticket first, so no ticket founds twice. One that is never used expires.
 */
public record FoundingTickets(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingTickets.class);

  public static final String HELP =
      "A folder of tickets from 'init'. A coordinator with no store founds the cluster only if its"
          + " ticket is there and in time, and it can delete it. This may be given at every start.";

  /** Deletes a ticket from where it is kept, which the folder may only mirror. */
  interface Keeper {
    /** Returns true to at most one call for each ticket. */
    boolean delete(Path ticket) throws IOException;
  }

  private record Ticket(String clusterId, long untilMillis) {}

  public void issue(ClusterConfig cluster, Instant until) throws IOException {
    DurableFiles.createFolder(folder);
    for (int i = 0; i < cluster.coordinators().size(); i++) {
      SettingsFile.write(file(i), new Ticket(cluster.clusterId(), until.toEpochMilli()));
    }
  }

  /** Makes the coordinator's first store if it has none and may. Its ticket goes in any case. */
  void redeem(ClusterConfig cluster, int coordinator, Path data, Instant now, Keeper keeper)
      throws IOException {
    Path file = file(coordinator);
    if (!Files.exists(file)) {
      return;
    }
    Ticket ticket = SettingsFile.read(file, Ticket.class);
    Instant until = Instant.ofEpochMilli(ticket.untilMillis);
    if (!ticket.clusterId.equals(cluster.clusterId())) {
      LOG.warn("{} is another cluster's ticket, and is passed over", file);
    } else if (CoordinatorNode.hasStore(data)) {
      discard(file, keeper);
    } else if (now.isBefore(until)) {
      DurableFiles.createFolder(data); // A volume that cannot be written must not cost the ticket.
      if (spend(file, keeper)) {
        CoordinatorNode.create(cluster, coordinator, data);
      } else {
        LOG.warn("{} has been used, so this coordinator will join the others", file);
      }
    } else {
      LOG.warn("{} expired at {}. If the cluster has never run, run 'init' again", file, until);
      discard(file, keeper);
    }
  }

  private static boolean spend(Path file, Keeper keeper) {
    try {
      return keeper.delete(file);
    } catch (IOException e) {
      throw new CommandException(
          "Cannot delete %s, and a ticket founds a cluster only once it is deleted: %s"
              .formatted(file, e),
          e);
    }
  }

  /** A restart must not depend on the keeper. */
  private static void discard(Path file, Keeper keeper) {
    try {
      var _ = keeper.delete(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}, which is not needed: {}", file, e.toString());
    }
  }

  private Path file(int coordinator) {
    return folder.resolve("coordinator-" + coordinator);
  }
}
