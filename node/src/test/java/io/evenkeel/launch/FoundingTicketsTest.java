package io.evenkeel.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.CoordinatorNode;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingTicketsTest {
  private static final Instant UNTIL = Instant.ofEpochSecond(100);

  @TempDir Path dir;
  private FoundingTickets.Keeper keeper = DurableFiles::delete;

  @Test
  void aTicketFoundsOnlyItsOwnClusterOnceAndInTime() throws IOException {
    var tickets = new FoundingTickets(dir.resolve("tickets"));
    tickets.issue(cluster("one"), UNTIL);

    assertThat(founds(tickets, "other", 0, "a", UNTIL.minusSeconds(1))).isFalse();
    assertThat(founds(tickets, "one", 0, "b", UNTIL.minusSeconds(1))).isTrue();
    assertThat(founds(tickets, "one", 0, "c", UNTIL.minusSeconds(1))).isFalse();
    assertThat(founds(tickets, "one", 1, "d", UNTIL)).isFalse();
  }

  @Test
  void aTicketThatCannotBeDeletedFoundsNothingAndStopsNoRestart() throws IOException {
    var tickets = new FoundingTickets(dir.resolve("tickets"));
    tickets.issue(cluster("one"), UNTIL);
    assertThat(founds(tickets, "one", 0, "used", Instant.EPOCH)).isTrue();
    tickets.issue(cluster("one"), UNTIL);
    keeper =
        _ -> {
          throw new IOException("Read-only file system");
        };

    assertThatThrownBy(() -> founds(tickets, "one", 0, "empty", Instant.EPOCH))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("Read-only");
    assertThat(CoordinatorNode.hasStore(dir.resolve("empty"))).isFalse();
    assertThat(founds(tickets, "one", 0, "used", Instant.EPOCH)).isTrue();
    assertThat(founds(tickets, "one", 0, "empty", UNTIL)).isFalse();
  }

  private boolean founds(
      FoundingTickets tickets, String id, int coordinator, String disk, Instant now)
      throws IOException {
    tickets.redeem(cluster(id), coordinator, dir.resolve(disk), now, keeper);
    return CoordinatorNode.hasStore(dir.resolve(disk));
  }

  private static ClusterConfig cluster(String id) {
    List<Address> coordinators =
        List.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));
    return new ClusterConfig(id, coordinators, 3, 24, 3, ClusterConfig.Placement.TWO_CHOICE);
  }
}
