package io.evenkeel.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.verify.history.Checker;
import io.evenkeel.verify.history.Findings;
import io.evenkeel.verify.history.Promise;
import io.evenkeel.verify.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class VerifyIT {
  @Test
  void promisesHoldWhileRealProcessesAreKilledAndFrozen() throws IOException {
    Path dir = Files.createTempDirectory(Files.createDirectories(Path.of("target/clusters")), "");

    Launcher.Outcome outcome =
        Launcher.run(
            "verify",
            "--seed=1",
            "--servers=4",
            "--clients=1",
            "--listings=2000",
            "--faults=empty-disk,cut-off-leader,resent-bulk",
            "--recreate-seconds=1",
            "--dir=" + dir);

    assertThat(outcome.exit()).as("%s", outcome).isZero();
    assertThat(outcome.out()).contains("empty-disk", "cut-off-leader", "Every promise held.");
    var findings = new Findings();
    Checker.check(Recorder.read(dir.resolve("history.jsonl.gz")), findings);
    for (Promise promise : Promise.values()) {
      if (promise != Promise.CLEAR_ERRORS && promise != Promise.NAMED) {
        assertThat(findings.checks(promise)).as("checks of %s", promise).isPositive();
      }
    }
  }
}
