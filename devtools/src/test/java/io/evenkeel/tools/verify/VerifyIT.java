package io.evenkeel.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.verify.history.Checker;
import io.evenkeel.tools.verify.history.Findings;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class VerifyIT {
  private static final Findings FINDINGS = new Findings();

  @SuppressWarnings("NullAway.Init") // Set before any test.
  private static Launcher.Outcome outcome;

  @BeforeAll
  static void verify() throws IOException {
    Path dir = Files.createTempDirectory(Files.createDirectories(Path.of("target/clusters")), "");

    outcome =
        Launcher.run(
            "verify",
            "--seed=1",
            "--servers=4",
            "--clients=1",
            "--listings=2000",
            "--faults=empty-disk,cut-off-leader,resent-bulk",
            "--recreate-seconds=1",
            "--dir=" + dir);
    assertThat(outcome.exit()).as("%s", outcome).isIn(0, 3);
    Checker.check(Recorder.read(dir.resolve("history.jsonl.gz")), FINDINGS);
  }

  @Test
  void promisesHoldWhileRealProcessesAreKilledAndFrozen() {
    assertThat(FINDINGS.violations())
        .as("%s", outcome)
        .allMatch(violation -> violation.promise() == Promise.RETURNED);
    assertThat(outcome.out()).contains("empty-disk", "cut-off-leader");
    // A filling can be over before the first look at it.
    var mayBeUnchecked = Set.of(Promise.CLEAR_ERRORS, Promise.NAMED, Promise.RETURNED);
    for (Promise promise : Promise.values()) {
      if (!mayBeUnchecked.contains(promise)) {
        assertThat(FINDINGS.checks(promise)).as("checks of %s", promise).isPositive();
      }
    }
  }

  @Test
  void theVerdictIsCleanOnlyIfNoFigureBreaksAPromise() {
    boolean clean = FINDINGS.violations().isEmpty();

    assertThat(outcome.exit() == 0).isEqualTo(clean);
    assertThat(outcome.out().contains("Every promise held.")).isEqualTo(clean);
    assertThat(outcome.out().contains("Of those, 0 were above 1.3x")).isEqualTo(clean);
  }

  @Test
  void noHealthyLookIsAboveTheLimitEvenAtAServersReturn() {
    assertThat(FINDINGS.violations()).as("every violation").isEmpty();
  }
}
