package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.CoordinatorNode;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one fixed command both found a cluster and restart it. Empty disks cannot show whether they
 * are a new cluster's, so a coordinator founds only with a ticket from {@code init}. A ticket is
 * deleted when it is used, and expires in case it cannot be.
 */
public record Tickets(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(Tickets.class);

  public static final String HELP =
      "A folder of tickets from 'init'. A coordinator with no store founds the cluster only if its"
          + " ticket is there and in time, and then deletes it. This may be given at every start.";

  private record Ticket(String clusterId, long untilMillis) {}

  public void issue(ClusterConfig cluster, Instant until) throws IOException {
    DurableFiles.createFolder(folder);
    for (int i = 0; i < cluster.coordinators().size(); i++) {
      SettingsFile.write(file(i), new Ticket(cluster.clusterId(), until.toEpochMilli()));
    }
  }

  /** Makes the coordinator's first store if it has none and may. Its ticket goes in any case. */
  void redeem(ClusterConfig cluster, int coordinator, Path data, Instant now) throws IOException {
    Path file = file(coordinator);
    if (!Files.exists(file)) {
      return;
    }
    Ticket ticket = SettingsFile.read(file, Ticket.class);
    Instant until = Instant.ofEpochMilli(ticket.untilMillis);
    if (!ticket.clusterId.equals(cluster.clusterId())) {
      LOG.warn("{} is another cluster's ticket, and is passed over", file);
      return;
    } else if (!CoordinatorNode.hasStore(data) && now.isBefore(until)) {
      DurableFiles.createFolder(data);
      CoordinatorNode.create(cluster, coordinator, data);
    } else if (!CoordinatorNode.hasStore(data)) {
      LOG.warn("{} expired at {}. If the cluster has never run, run 'init' again", file, until);
    }
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      if (now.isBefore(until)) {
        LOG.warn("Cannot delete {}, which could found the cluster again until {}", file, until);
      }
    }
  }

  private Path file(int coordinator) {
    return folder.resolve("coordinator-" + coordinator);
  }
}
