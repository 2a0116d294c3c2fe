package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Requests for one id are held up at random, while the group's clock passes among leaders. */
class RacingWritesTest {
  private static final double STEP_SECONDS = 0.1;

  private record Request(
      long cameNanos,
      int sendStep,
      DocumentClient router,
      WriteOp op,
      CompletableFuture<WriteResult> result) {
    long version() {
      return result.join() instanceof WriteResult.Written written ? written.version() : 0;
    }

    boolean isSuperseded() {
      return result.join() instanceof WriteResult.Written written
          && written.effect() == WriteResult.Effect.NOOP;
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteReplacesThatOfARequestWhichCameAfterIt(int seed) {
    var rig = new Rig(3, 1, seed);
    var random = new Random(seed);
    var requests = new ArrayList<Request>();
    for (int step = 0; step < 400; step++) {
      if (step < 300 && random.nextInt(3) == 0) {
        requests.add(request(rig, random, step + (random.nextBoolean() ? 0 : random.nextInt(100))));
      }
      for (Request each : requests) {
        if (each.sendStep == step) {
          var _ =
              each.router
                  .write(List.of(each.op))
                  .thenAccept(all -> each.result.complete(all.getFirst()));
        }
      }
      if (random.nextInt(25) == 0) {
        disturb(rig, random);
      }
      rig.run(STEP_SECONDS);
    }

    requests.forEach(each -> rig.await(each.result));
    List<Request> superseded = requests.stream().filter(Request::isSuperseded).toList();
    requests.removeIf(each -> each.version() == 0 || each.isSuperseded());
    assertThat(superseded).isNotEmpty();
    for (Request each : superseded) {
      assertThat(requests)
          .as("a write that replaced it")
          .anyMatch(later -> later.cameNanos > each.cameNanos && later.version() <= each.version());
    }
    assertThat(requests).hasSizeGreaterThan(20);
    requests.sort(Comparator.comparingLong(Request::version));
    long latestNanos = 0;
    for (Request each : requests) {
      latestNanos = Math.max(latestNanos, each.cameNanos);
      assertThat(latestNanos - each.cameNanos).isLessThanOrEqualTo(Timing.WINDOW);
    }
  }

  private static Request request(Rig rig, Random random, int sendStep) {
    DocumentClient router = random.nextBoolean() ? rig.router : rig.otherRouter;
    WriteOp op = rig.op("a", "text").arrived(new WriteOp.Arrival(rig.nowNanos(router), true));
    return new Request(rig.world.nowNanos(), sendStep, router, op, new CompletableFuture<>());
  }

  private static void disturb(Rig rig, Random random) {
    switch (random.nextInt(3)) {
      case 0 -> rig.restartAll(random.nextDouble(3));
      case 1 ->
          rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(random.nextInt(1500)));
      default -> {
        int server = random.nextInt(3);
        rig.kill(server);
        rig.run(random.nextDouble(4));
        rig.start(server);
        rig.settle();
      }
    }
  }
}
