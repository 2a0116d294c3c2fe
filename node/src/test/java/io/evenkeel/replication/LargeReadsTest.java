package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
  private static final int MIB = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long BUDGET = 64 * MIB;

  private final Rig rig = new Rig();
  private final MemoryBudget memory = new MemoryBudget(BUDGET);
  private final DocumentClient router = rig.router("router-2", memory);

  @BeforeEach
  void storeALargeListing() {
    rig.put("a", "x".repeat(MIB));
  }

  private CompletableFuture<List<ReadResult>> read(int copies) {
    return router.read(rig.indexId(), Collections.nCopies(copies, "a"), TIMEOUT);
  }

  private void assertRefused(CompletableFuture<?> read, int status) {
    assertThatThrownBy(() -> rig.await(read))
        .cause()
        .isInstanceOfSatisfying(
            ApiException.class, refusal -> assertThat(refusal.status()).isEqualTo(status));
  }

  /** Reads until the router knows how large the listing is. */
  private void learnTheSize() {
    for (int i = 0; i < 10; i++) {
      rig.await(read(10));
    }
  }

  @Test
  void aReplyStopsAtWhatTheRouterHasMadeRoomForAndTheRestIsAskedForAgain() {
    var found = new ArrayList<Long>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ReadReply reply) {
            found.add(reply.findings().stream().filter(Objects::nonNull).count());
          }
          return false;
        });

    assertThat(rig.await(read(14))).hasSize(14).allMatch(ReadResult.Found.class::isInstance);
    assertThat(found).hasSize(14).containsOnly(1L);
    assertThat(memory.usedBytes()).isZero();
  }

  @Test
  void readsThatDoNotFitTogetherWaitTheirTurnAndAreAllAnswered() {
    learnTheSize();
    long[] mostUsed = {0};
    rig.world.filter(
        (_, _, _) -> {
          mostUsed[0] = Math.max(mostUsed[0], memory.usedBytes());
          return false;
        });

    var reads = Stream.generate(() -> read(4)).limit(40).toList();

    assertThat(reads)
        .allSatisfy(
            read -> assertThat(rig.await(read)).allMatch(ReadResult.Found.class::isInstance));
    assertThat(mostUsed[0]).isBetween(BUDGET / 2, BUDGET);
    assertThat(memory.usedBytes()).isZero();
  }

  @Test
  void aReadThatWaitsAsksNobodyAndGetsA429WhenItsTimeRunsOut() {
    learnTheSize();
    var asked = new HashSet<String>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ReadIds request) {
            request.ids().forEach(wanted -> asked.add(wanted.id()));
          }
          return message instanceof ReadReply;
        });
    var stuck = Stream.generate(() -> read(10)).limit(4).toList();

    var waiting = router.read(rig.indexId(), List.of("b"), Duration.ofSeconds(1));
    rig.run(0.9);

    assertThat(waiting).isNotDone();
    assertRefused(waiting, 429);
    assertThat(asked).containsExactly("a");
    assertThat(stuck).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void whileRequestsFillTheBudgetALargeReadIsRefusedAtOnceAndASmallOneIsAnswered() {
    rig.put("small", "x");
    memory.new Claim().add(BUDGET);

    var large = read(100);
    rig.run(0.01);

    assertThat(large).isDone();
    assertRefused(large, 429);
    assertThat(rig.await(router.read(rig.indexId(), List.of("small"), TIMEOUT)))
        .allMatch(ReadResult.Found.class::isInstance);
  }

  @Test
  void aReadThatCouldNeverFitIsRefusedBeforeItHasAllArrivedAndLaterOnesWork() {
    long[] replies = {0};
    rig.world.filter(
        (_, _, message) -> {
          replies[0] += message instanceof ReadReply ? 1 : 0;
          return false;
        });

    assertRefused(read(1000), 413);
    rig.run(1);

    assertThat(replies[0] * MIB).isLessThan(BUDGET + BUDGET / 2);
    assertThat(rig.await(read(30))).allMatch(ReadResult.Found.class::isInstance);
    assertThat(memory.usedBytes()).isZero();
  }
}
