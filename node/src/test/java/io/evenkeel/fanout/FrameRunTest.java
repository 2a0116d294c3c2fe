package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FrameRunTest {
  private static final int LONG = 3 * FrameRun.LEAST_PLANS_IN_PIECE + 7;
  private static final Executor NEW_THREADS = task -> Thread.ofPlatform().daemon().start(task);

  /** A plan's number is how many hits it asks for, and that is its total too. */
  private record Numbered(IntConsumer onSearch) implements ShareIndex.Snapshot {
    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      onSearch.accept(plan.topN());
      answer.total(plan.topN());
    }

    @Override
    public void close() {}
  }

  @Test
  void answersAreInOrderThoughAnotherThreadRanTheLastFirst() {
    var last = new CompletableFuture<Boolean>();
    IntConsumer firstWaitsForLast =
        number -> {
          if (number == 0) {
            last.join();
          } else if (number == LONG - 1) {
            last.complete(true);
          }
        };

    assertInOrder(run(LONG, NEW_THREADS, firstWaitsForLast, () -> true), LONG);
  }

  @Test
  void plansNearOnePlaceRunTogetherAndAreAnsweredInTheFramesOrder() {
    List<Plan> plans =
        IntStream.range(0, 30)
            .mapToObj(
                n -> Plan.of(new Node.Distance("at", 40, -70 - 10 * (n % 3), 1000 + n), n + 1))
            .toList();
    List<Integer> places = new ArrayList<>();

    PackedAnswers answers =
        new BareFrames().answer(BareFrames.pack(plans), new Numbered(n -> places.add(n % 3)));

    assertThat(IntStream.range(1, 30).filter(i -> !places.get(i).equals(places.get(i - 1))))
        .containsExactly(10, 20);
    int[] offsets = answers.offsets(30);
    for (int n = 0; n < 30; n++) {
      assertThat(answers.read(offsets[n], plans.get(n)).total()).isEqualTo(n + 1);
    }
  }

  @Test
  void aFrameDoesNotWaitForThreadsThatNeverCome() {
    List<Runnable> queued = new ArrayList<>();
    var searched = new AtomicInteger();

    assertInOrder(run(LONG, queued::add, _ -> searched.incrementAndGet(), () -> true), LONG);

    assertThat(queued).hasSize(2);
    queued.forEach(Runnable::run);
    assertThat(searched).hasValue(LONG);
  }

  @Test
  void aShortFrameStaysOnItsThread() {
    List<Runnable> queued = new ArrayList<>();
    int plans = 2 * FrameRun.LEAST_PLANS_IN_PIECE - 1;

    assertInOrder(run(plans, queued::add, _ -> {}, () -> true), plans);

    assertThat(queued).isEmpty();
  }

  @Test
  void damageFailsTheFrameOnlyAfterEveryOtherPieceHasEnded() {
    var searched = new AtomicInteger();
    IntConsumer firstFails =
        number -> {
          if (number == 0) {
            throw new UncheckedIOException(new IOException("damaged"));
          }
          searched.incrementAndGet();
        };

    assertThatThrownBy(() -> run(LONG, NEW_THREADS, firstFails, () -> true))
        .hasRootCauseMessage("damaged");
    assertThat(searched).hasValue(LONG - LONG / 3);
  }

  @Test
  void aFrameWithOnePieceDroppedHasNoAnswers() {
    var asked = new AtomicInteger();

    assertThat(run(LONG, _ -> {}, _ -> {}, () -> asked.incrementAndGet() < LONG)).isNull();
  }

  private static @Nullable PackedAnswers run(
      int plans, Executor threads, IntConsumer onSearch, BooleanSupplier wanted) {
    byte[] jobs =
        BareFrames.pack(IntStream.range(0, plans).mapToObj(n -> Plan.of(Node.ALL, n)).toList());
    var queue = new FrameQueue(threads, new CapacityMeter(() -> 0, Lane.CHEAP, 4));
    try (var run =
        new FrameRun(new Numbered(onSearch), new Glossary(), AnswerRoom.ofHeap(), queue)) {
      return run.answer(jobs, 1, wanted);
    }
  }

  private static void assertInOrder(@Nullable PackedAnswers answers, int plans) {
    int[] offsets = requireNonNull(answers).offsets(plans);
    for (int number = 0; number < plans; number++) {
      assertThat(answers.read(offsets[number], Plan.of(Node.ALL, number)).total())
          .isEqualTo(number);
    }
    assertThat(answers.bytes()).hasSize(offsets[plans]);
  }
}
