package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargePlansTest {
  private final FanOutRig rig = new FanOutRig(1, 3, 0);

  /** Together they could be more than a message, a connection or a server's queue holds. */
  @Test
  void largePlansTravelOneAtATimeAndAreAllAnswered() {
    IntStream.range(0, 3).forEach(server -> rig.queueFrames(server, Duration.ofMillis(600)));
    var answers = IntStream.range(0, 4).mapToObj(i -> rig.begin(jobOf((9 << 20) + i))).toList();

    for (int frames = 1; frames <= answers.size(); frames++) {
      rig.world.runFor(Duration.ofMillis(400));
      assertThat(rig.framesQueued).isEqualTo(3 * frames);
      assertThat(rig.world.runUntil(answers.get(frames - 1)::isDone, Duration.ofSeconds(1)))
          .isTrue();
      assertThat(rig.plansRun).isEqualTo(3 * frames);
    }
    answers.forEach(answer -> rig.assertComplete(answer.join()));
  }

  @Test
  void thoseThatWaitCountAgainstTheRoutersMemory() {
    var budget = new MemoryBudget(5 << 20);
    var _ = begin(jobOf(2 << 20), budget);
    var _ = begin(jobOf(2 << 20), budget);

    assertThatThrownBy(() -> begin(jobOf(2 << 20), budget))
        .hasMessage(MemoryBudget.full().getMessage());
  }

  @ParameterizedTest
  @CsvSource({"6, 7000", "48, 700"})
  void tooManyFromSeveralRoutersGetA429AndNeverAPartialAnswer(int routers, int kib) {
    var crowd = new FanOutRig(1, 4, 0);
    crowd.world.encodeMessages(false);
    IntStream.range(0, 4)
        .forEach(server -> crowd.queueFrames(server, Duration.ofSeconds(20).dividedBy(routers)));
    var noise = new byte[kib << 10];
    new Random(1).nextBytes(noise);
    String field = Base64.getEncoder().encodeToString(noise);
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < routers; i++) {
      var plan = Plan.of(new Node.Exists(i + field), crowd.shares());
      SimNode node = crowd.world.boot(new Address("asker", i));
      long deadlineNanos = node.nowNanos() + FanOut.LONGEST_WAIT.toNanos();
      answers.add(
          new FanOut(node, node.calls(), crowd.maps, Lane.COSTLY, crowd.topology)
              .search(Job.inFull(plan), crowd.indexId, crowd.map, Scope.ALL, deadlineNanos));
    }
    crowd.world.runFor(FanOut.LONGEST_WAIT.plusSeconds(1));

    assertThat(answers).anyMatch(answer -> !answer.isCompletedExceptionally());
    for (var answer : answers) {
      if (answer.isCompletedExceptionally()) {
        assertThat(((ApiException) answer.exceptionNow()).status()).isEqualTo(429);
      } else {
        crowd.assertComplete(answer.resultNow());
      }
    }
  }

  private CompletableFuture<Answer> begin(Job job, MemoryBudget budget) {
    long deadlineNanos = rig.router.nowNanos() + FanOut.LONGEST_WAIT.toNanos();
    MemoryBudget.Claim claim = budget.new Claim();
    var paid = new AtomicLong();
    // As for a real search, each figure takes the place of the one before.
    return rig.cheap
        .search(
            List.of(job),
            rig.indexId,
            rig.map,
            Scope.ALL,
            deadlineNanos,
            bytes -> claim.add(bytes - paid.getAndSet(bytes)))
        .thenApply(List::getFirst);
  }

  private Job jobOf(int bytes) {
    return Job.inFull(Plan.of(new Node.Exists("f".repeat(bytes)), rig.shares()));
  }
}
