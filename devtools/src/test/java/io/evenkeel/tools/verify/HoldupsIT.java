package io.evenkeel.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HoldupsIT {
  @Test
  void writesKeepTheirOrderThroughBriefPausesIdleRoutersAndSlowBodies() throws IOException {
    Path dir = Files.createTempDirectory(Files.createDirectories(Path.of("target/clusters")), "");

    Launcher.Outcome outcome =
        Launcher.run(
            "verify",
            "--seed=1",
            "--servers=4",
            "--clients=1",
            "--listings=2000",
            "--faults=brief-pauses,idle-routers,slow-bodies",
            "--dir=" + dir);

    assertThat(outcome.exit()).as("%s", outcome).isZero();
    assertThat(outcome.out()).contains("brief-pauses", "idle-routers", "slow-bodies");
  }
}
