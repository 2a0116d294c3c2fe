package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.Repeat;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameRunTest {
  private static final int LONG = 600;
  private static final long PLAN_NANOS = 20_000;
  private static final int THREADS = 4;

  /** The shifts that the queue has asked threads for. A test takes their steps by hand. */
  private final List<BooleanSupplier> shifts = new ArrayList<>();

  private final List<Integer> searched = new ArrayList<>();
  private double idlePart = 1;
  private FrameQueue queue = queueOn(task -> shifts.add(((Repeat) task).step()), THREADS);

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
  void answersAreInOrderThoughOtherThreadsRanTheLastFirst() {
    queue = queueOn(task -> Thread.ofPlatform().daemon().start(task), THREADS);
    var last = new CompletableFuture<Boolean>();
    IntConsumer firstWaitsForLast =
        number -> {
          if (number == 0) {
            last.join();
          } else if (number == LONG - 1) {
            last.complete(true);
          }
        };

    assertInOrder(begin(LONG, firstWaitsForLast, () -> true).join(), LONG);
  }

  @Test
  void aSearchEndsHalfWayOnceNobodyWaitsForIt() {
    var steps = new AtomicInteger();
    IntConsumer longSearch =
        _ -> {
          while (steps.incrementAndGet() < 1_000_000) {
            Kernel.budget().spend(1);
          }
        };
    var result = begin(1, longSearch, () -> steps.get() < 100_000);

    finish(shifts.getFirst());

    assertThat(result).isCompletedWithValue(null);
    assertThat(steps).hasValueLessThan(200_000);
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
    var result = begin(LONG);

    finish(shifts.getFirst());

    assertInOrder(result.getNow(null), LONG);
    assertThat(shifts).hasSize(THREADS);
    shifts.subList(1, THREADS).forEach(FrameRunTest::finish);
    assertThat(searched).hasSize(LONG);
  }

  @ParameterizedTest
  @CsvSource({"1,140,1", "1,160,2", "NaN,160,2", "0.1,160,1", "0.1,790,1", "0.1,810,2"})
  void aThreadIsWokenOnlyForWorkThatRepaysIt(double idle, int plans, int threads) {
    idlePart = idle;
    var _ = begin(plans);

    take(3, shifts.getFirst());

    assertThat(shifts).hasSize(threads);
  }

  @Test
  void aFewSlowPlansEachGetAThread() {
    queue.notePlans(1_000_000, 1_000_000 * 5_000_000L);
    var _ = begin(3);

    take(3, shifts.getFirst());

    assertThat(searched).hasSize(1);
    assertThat(shifts).hasSize(3);
  }

  @Test
  void theLastFreeThreadHelpsAnOlderFrameBeforeItsOwn() {
    queue = queueOn(task -> shifts.add(((Repeat) task).step()), 2);
    var older = begin(100);
    take(3, shifts.getFirst());
    var newer = begin(10);

    finish(shifts.getLast());

    assertThat(searched.subList(0, 100)).isSorted().doesNotHaveDuplicates();
    assertInOrder(newer.getNow(null), 10);
    assertThat(older).isNotDone();
    finish(shifts.getFirst());
    assertInOrder(older.getNow(null), 100);
  }

  @Test
  void whileThreadsAreIdleANewFrameDoesNotWaitForAnOlderOnesPlans() {
    var _ = begin(100);
    take(3, shifts.getFirst());
    var newer = begin(8);

    take(4, shifts.getLast());

    assertInOrder(newer.getNow(null), 8);
  }

  @Test
  void damageFailsTheFrameOnlyAfterEveryOtherThreadHasLeftIt() {
    IntConsumer secondPieceFails =
        number -> {
          if (number == PlanReader.AT_A_TIME) {
            throw new UncheckedIOException(new IOException("damaged"));
          }
        };
    var result = begin(LONG, secondPieceFails, () -> true);
    take(3, shifts.getFirst());

    finish(shifts.get(1));
    assertThat(result).isNotDone();
    finish(shifts.getFirst());

    assertThatThrownBy(() -> result.getNow(null)).hasRootCauseMessage("damaged");
  }

  @Test
  void aFrameWithOnePieceDroppedHasNoAnswers() {
    var asked = new AtomicInteger();
    var result = begin(LONG, _ -> {}, () -> asked.incrementAndGet() < LONG);

    finish(shifts.getFirst());

    assertThat(result).isCompletedWithValue(null);
  }

  @Test
  void aFrameWithNoPlansIsAnswered() {
    var result = begin(0);

    finish(shifts.getFirst());

    assertInOrder(result.getNow(null), 0);
  }

  private FrameQueue queueOn(Executor executor, int threads) {
    var made =
        new FrameQueue(executor, new CapacityMeter(() -> 0, Lane.CHEAP, threads), () -> idlePart);
    made.notePlans(1, PLAN_NANOS);
    return made;
  }

  private CompletableFuture<FrameRun.@Nullable Result> begin(int plans) {
    return begin(plans, searched::add, () -> true);
  }

  private CompletableFuture<FrameRun.@Nullable Result> begin(
      int plans, IntConsumer onSearch, BooleanSupplier wanted) {
    byte[] jobs =
        BareFrames.pack(IntStream.range(0, plans).mapToObj(n -> Plan.of(Node.ALL, n)).toList());
    var task = new FrameRun.Task(new Numbered(onSearch), jobs, 1, wanted, false);
    return queue.onThread(() -> FrameRun.begin(task, new Glossary(), AnswerRoom.ofHeap(), queue));
  }

  /** A shift's first step opens its frame, the second joins a run, and the third is a piece. */
  private static void take(int steps, BooleanSupplier shift) {
    for (int i = 0; i < steps; i++) {
      assertThat(shift.getAsBoolean()).isTrue();
    }
  }

  private static void finish(BooleanSupplier shift) {
    new Repeat(shift).run();
  }

  private static void assertInOrder(FrameRun.@Nullable Result result, int plans) {
    PackedAnswers answers = requireNonNull(result).answers();
    int[] offsets = answers.offsets(plans);
    for (int number = 0; number < plans; number++) {
      assertThat(answers.read(offsets[number], Plan.of(Node.ALL, number)).total())
          .isEqualTo(number);
    }
    assertThat(answers.bytes()).hasSize(offsets[plans]);
  }
}
