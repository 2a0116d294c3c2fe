package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ThreadLoopTest {
  private final ThreadLoop loop = new ThreadLoop("loop");
  private final List<String> ran = new ArrayList<>();

  private void note(String task) {
    ran.add(task + " on " + (Thread.currentThread().getName().equals("loop") ? "loop" : "caller"));
  }

  @Test
  void onlyTheThreadThatRunsATaskIsInTheLoop() {
    Runnable check = loop::requireInLoop;
    CompletableFuture.runAsync(check, loop::executeHere).join();
    assertThatIllegalStateException().isThrownBy(check::run);

    CompletableFuture.runAsync(check, loop).join();
    assertThatIllegalStateException().isThrownBy(check::run);
    loop.close();
  }

  @Test
  void aGuestRunsWhatItAddsUntilAnotherThreadsTaskComesFirst() {
    loop.executeHere(
        () -> {
          loop.execute(() -> note("b"));
          CompletableFuture.runAsync(() -> loop.execute(() -> note("c"))).join();
          loop.execute(() -> note("d"));
          note("a");
        });
    loop.close();

    assertThat(ran).containsExactly("a on caller", "b on caller", "c on loop", "d on loop");
  }

  @Test
  void aGuestAlsoRunsWhatAnotherThreadWouldHaveRunAsAGuest() {
    loop.executeHere(
        () -> {
          CompletableFuture.runAsync(() -> loop.executeHere(() -> note("b"))).join();
          note("a");
        });
    loop.close();

    assertThat(ran).containsExactly("a on caller", "b on caller");
  }

  @Test
  void aGuestLeavesATaskThatKeepsAddingItself() {
    var ranOnLoop = new CompletableFuture<Boolean>();
    loop.executeHere(() -> repeatUntilOnLoop(ranOnLoop));

    assertThat(ranOnLoop.join()).isTrue();
    loop.close();
  }

  private void repeatUntilOnLoop(CompletableFuture<Boolean> done) {
    if (Thread.currentThread().getName().equals("loop")) {
      done.complete(true);
    } else {
      loop.execute(() -> repeatUntilOnLoop(done));
    }
  }

  @Test
  void tasksFromManyThreadsRunOneAtATimeAndInOrder() throws InterruptedException {
    List<Integer> order = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int thread = 0; thread < 4; thread++) {
      int first = 10_000 * thread;
      threads.add(Thread.ofPlatform().start(() -> addInEveryWay(order, first)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    loop.close();

    // A stable sort by thread leaves each thread's tasks in the order in which they ran.
    order.sort((a, b) -> a / 10_000 - b / 10_000);
    assertThat(order).isEqualTo(IntStream.range(0, 40_000).boxed().toList());
  }

  private void addInEveryWay(List<Integer> order, int first) {
    for (int i = first; i < first + 10_000; i++) {
      int number = i;
      switch (i % 50) {
        case 0 -> loop.execute(() -> order.add(number));
        case 1 -> loop.executeUnhurried(() -> order.add(number));
        default -> loop.executeHere(() -> order.add(number));
      }
    }
  }

  @Test
  void aTimerThatIsDueCanStillBeCancelledAndIsNotStarvedByTasks() {
    var done = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          Loop.Timer timer = loop.schedule(Duration.ZERO, () -> note("cancelled"));
          loop.execute(timer::cancel);
          loop.schedule(Duration.ofMillis(1), () -> done.complete(null));
          repeatUntil(done);
        });
    done.join();
    loop.close();

    assertThat(ran).isEmpty();
  }

  private void repeatUntil(CompletableFuture<Void> done) {
    if (!done.isDone()) {
      loop.execute(() -> repeatUntil(done));
    }
  }
}
