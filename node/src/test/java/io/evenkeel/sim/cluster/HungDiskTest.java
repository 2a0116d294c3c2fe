package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HungDiskTest {
  @Test
  void healthIsRedAndNamesTheDisksForAsLongAsTheyHoldUpWrites() {
    play(
        run -> {
          run.add(2);
          run.cluster.servers.forEach(server -> server.disk.stallSyncs(true));
          assertThat(run.send("PUT", "/jobs/_doc/held", "{}").status()).isIn(429, 500);
          assertThat(run.get("/_cluster/health")).contains("\"red\"", "has stopped on server-");

          run.cluster.servers.forEach(server -> server.disk.stallSyncs(false));
          run.pass(10);
          assertThat(run.get("/_cluster/health")).doesNotContain("has stopped");
        });
  }
}
