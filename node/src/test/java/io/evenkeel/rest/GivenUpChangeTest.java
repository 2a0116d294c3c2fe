package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import org.junit.jupiter.api.Test;

class GivenUpChangeTest {
  @Test
  void aChangeThatIsGivenUpBeforeItIsSentGetsA503() {
    var maps = new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), () -> 0);
    var coordination =
        new Coordination(null, maps, (_, _) -> fail("it was submitted"), null, null, null, null);

    assertThatThrownBy(
            () -> coordination.submit(new Command.DeleteIndex(1), () -> Permit.State.ENDED))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(503));
  }
}
