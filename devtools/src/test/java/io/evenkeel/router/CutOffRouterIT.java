package io.evenkeel.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.NodeFolder;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutOffRouterIT {
  @Test
  void aRouterThatHearsOnlyFromItsOwnMachineGivesUpItsWrites() {
    try (var cluster = TestCluster.start(3, 1)) {
      cluster.send("PUT", "/jobs", "").orThrow();
      List<NodeFolder> others =
          cluster.local().nodes().stream()
              .filter(node -> !node.name().matches("(router|coordinator)-0"))
              .toList();
      others.forEach(NodeFolder::pause);

      Response reply = cluster.send("PUT", "/jobs/_doc/1", "{}");
      others.forEach(NodeFolder::resume);

      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.reason()).contains("this router was cut off");
    }
  }
}
