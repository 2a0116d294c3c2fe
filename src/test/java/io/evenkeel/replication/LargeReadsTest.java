package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
  private static final int MIB = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Rig rig = new Rig();

  @BeforeEach
  void storeALargeListing() {
    rig.put("a", "x".repeat(MIB));
  }

  @Test
  void aServerRepliesWithAFewMebibytesAtATimeAndTheRestIsAskedForAgain() {
    var found = new ArrayList<Long>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ReadReply reply) {
            found.add(
                reply.findings().stream()
                    .filter(each -> each.result() instanceof ReadResult.Found)
                    .count());
          }
          return false;
        });

    var results = rig.await(rig.router.read(rig.indexId(), Collections.nCopies(14, "a"), TIMEOUT));

    assertThat(results).hasSize(14).allMatch(ReadResult.Found.class::isInstance);
    assertThat(found).allMatch(count -> count <= 4);
  }

  @Test
  void aReadPastTheLimitIsRefusedAndLaterOnesWork() {
    // Once cached, the listing is shared, so the test itself needs little memory.
    rig.get("a");
    int fitting = (int) (ReadSender.READ_BYTES / MIB);
    var tooMany = rig.router.read(rig.indexId(), Collections.nCopies(fitting + 1, "a"), TIMEOUT);

    assertThatThrownBy(() -> rig.await(tooMany))
        .cause()
        .isInstanceOfSatisfying(
            ApiException.class, refusal -> assertThat(refusal.status()).isEqualTo(400))
        .hasMessageContaining("limit of " + fitting + " MiB");
    assertThat(
            rig.await(rig.router.read(rig.indexId(), Collections.nCopies(fitting, "a"), TIMEOUT)))
        .allMatch(ReadResult.Found.class::isInstance);
  }
}
