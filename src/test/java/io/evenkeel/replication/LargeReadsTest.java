package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.Layout;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.client.PendingRead;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Excerpt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
  void aThirdReadNearTheLimitGetsA429WhileTwoAreOpen() {
    ReadResult large = rig.await(rig.router.read(rig.indexId(), List.of("a"), TIMEOUT)).getFirst();
    int fitting = (int) (PendingRead.MAX_BYTES / MIB);
    var gathered = new PendingRead.Gathered();
    var reads = new ArrayList<PendingRead>();
    for (int i = 0; i < 3; i++) {
      var read =
          new PendingRead(
              gathered,
              Layout.example(3, 1, 3, 1),
              1,
              Collections.nCopies(fitting, "a"),
              Excerpt.WHOLE,
              1,
              0);
      reads.add(read);
      for (int slot = 1; slot < fitting && !read.done.isDone(); slot++) {
        read.accept(slot, large);
      }
    }

    assertThat(reads.subList(0, 2)).noneMatch(read -> read.done.isDone());
    assertThat(reads.getLast().done.exceptionNow())
        .isInstanceOfSatisfying(
            ApiException.class, refusal -> assertThat(refusal.status()).isEqualTo(429));
  }

  @Test
  void aReadPastTheLimitIsRefusedAndLaterOnesWork() {
    int fitting = (int) (PendingRead.MAX_BYTES / MIB);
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
