package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void oneLateCountMakesTheTotalUnknown() {
    ObjectNode status = ClientJson.object().put("index", "jobs");
    ArrayNode servers = status.putArray("servers");
    servers.addObject().put("listings", 0);
    servers.addObject().put("listings", 7);
    assertThat(StatusCommand.index(status)).endsWith("serve 7 listings");

    status.put("uncounted_shares", 1);
    assertThat(StatusCommand.index(status)).endsWith("is unknown (neighbours answer for some)");

    servers.addObject().putNull("listings");

    assertThat(StatusCommand.index(status)).endsWith("is unknown (no count from 1 of 3 servers)");
  }
}
