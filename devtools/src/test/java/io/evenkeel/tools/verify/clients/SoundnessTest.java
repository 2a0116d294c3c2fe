package io.evenkeel.tools.verify.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import org.junit.jupiter.api.Test;

class SoundnessTest {
  private final Soundness soundness = new Soundness();

  @Test
  void theColourDoesNotMatter() {
    assertThat(isHealthy(status("up", false, 8).put("health", "yellow"))).isTrue();
    assertThat(isHealthy(status("draining", false, 8))).isTrue();
  }

  @Test
  void aNodeThatIsDownOrBehindExcusesTheCluster() {
    ObjectNode idleCoordinator = status("up", false, 8);
    idleCoordinator.withArray("/coordinators").addObject().put("working", false);

    assertThat(isHealthy(idleCoordinator)).isFalse();
    assertThat(isHealthy(status("down", false, 8))).isFalse();
    assertThat(isHealthy(status("up", false, 7))).isFalse();
    assertThat(isHealthy(ClientJson.object())).isFalse();
  }

  @Test
  void onlyTheFirstFillingOfAServerExcusesIt() {
    assertThat(isHealthy(status("up", true, 8))).isFalse();
    assertThat(isHealthy(status("up", false, 8))).isTrue();
    assertThat(isHealthy(status("up", true, 8))).isTrue();
  }

  @Test
  void aServerThatReturnsIsOldButOneThatTakesADrainedServersNameIsNew() {
    isHealthy(status("up", false, 8));
    isHealthy(status("down", false, 7));
    isHealthy(ClientJson.object());
    assertThat(isHealthy(status("up", true, 8))).isTrue();

    isHealthy(status("draining", false, 8));
    assertThat(isHealthy(status("up", true, 8))).isFalse();
  }

  @Test
  void aServerThatLeavesItsSharesToItsNeighboursExcusesItFor15Seconds() {
    ObjectNode covered = status("up", false, 8);
    covered.withObject("/servers/0").put("returning", true).put("covered", true);
    soundness.isHealthy(status("down", false, 7), 60_000_000);

    assertThat(soundness.isHealthy(covered, 75_000_000)).isFalse();
    assertThat(soundness.isHealthy(covered, 75_000_001)).isTrue();
  }

  @Test
  void aReturningServerThatAnswersForItselfExcusesNothing() {
    ObjectNode uncovered = status("up", false, 8);
    uncovered.withObject("/servers/0").put("returning", true).put("covered", false);

    assertThat(isHealthy(uncovered)).isTrue();
  }

  private boolean isHealthy(ObjectNode status) {
    return soundness.isHealthy(status, 0);
  }

  private static ObjectNode status(String state, boolean filling, int wholeGroups) {
    ObjectNode status = ClientJson.object();
    status.putObject("groups").put("total", 8).put("whole", wholeGroups);
    status.putArray("coordinators").addObject().put("working", true);
    status
        .putArray("servers")
        .addObject()
        .put("name", "a")
        .put("state", state)
        .put("filling", filling)
        .put("listings", 5);
    return status;
  }
}
