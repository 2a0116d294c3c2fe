package io.evenkeel.tools.verify.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import org.junit.jupiter.api.Test;

class SoundnessTest {
  private final Soundness soundness = new Soundness();

  @Test
  void theColourDoesNotMatter() {
    assertThat(soundness.isHealthy(status("up", false, 8).put("health", "yellow"))).isTrue();
    assertThat(soundness.isHealthy(status("draining", false, 8))).isTrue();
  }

  @Test
  void aNodeThatIsDownOrBehindExcusesTheCluster() {
    ObjectNode idleCoordinator = status("up", false, 8);
    idleCoordinator.withArray("/coordinators").addObject().put("working", false);

    assertThat(soundness.isHealthy(idleCoordinator)).isFalse();
    assertThat(soundness.isHealthy(status("down", false, 8))).isFalse();
    assertThat(soundness.isHealthy(status("up", false, 7))).isFalse();
    assertThat(soundness.isHealthy(ClientJson.object())).isFalse();
  }

  @Test
  void onlyTheFirstFillingOfAServerExcusesIt() {
    assertThat(soundness.isHealthy(status("up", true, 8))).isFalse();
    assertThat(soundness.isHealthy(status("up", false, 8))).isTrue();
    assertThat(soundness.isHealthy(status("up", true, 8))).isTrue();
  }

  @Test
  void aServerThatReturnsIsOldButOneThatTakesADrainedServersNameIsNew() {
    soundness.isHealthy(status("up", false, 8));
    soundness.isHealthy(status("down", false, 7));
    soundness.isHealthy(ClientJson.object());
    assertThat(soundness.isHealthy(status("up", true, 8))).isTrue();

    soundness.isHealthy(status("draining", false, 8));
    assertThat(soundness.isHealthy(status("up", true, 8))).isFalse();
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
