package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkersTest {
  private static final Duration LONG = Duration.ofHours(1);

  @Test
  void theThreadThatWasBusyLastGetsTheNextTask() {
    try (var workers = new Workers("test", 3, LONG)) {
      var gates = List.of(new CompletableFuture<Void>(), new CompletableFuture<Void>());
      List<Thread> threads = new ArrayList<>();
      for (var gate : gates) {
        var started = new CompletableFuture<Thread>();
        workers.execute(
            () -> {
              started.complete(Thread.currentThread());
              gate.join();
            });
        threads.add(started.join());
      }
      for (int i = 0; i < gates.size(); i++) {
        gates.get(i).complete(null);
        while (threads.get(i).getState() != Thread.State.TIMED_WAITING) {
          LockSupport.parkNanos(100_000);
        }
      }
      assertThat(threadOfATask(workers)).isSameAs(threads.getLast());
    }
  }

  @Test
  void anIdleThreadEndsAndAnotherTakesItsPlace() throws InterruptedException {
    try (var workers = new Workers("test", 1, Duration.ofMillis(1))) {
      threadOfATask(workers).join();
      assertThat(threadOfATask(workers).getName()).isEqualTo("test-1");
    }
  }

  @Test
  void everyTaskRunsOnNoMoreThreadsThanAllowedWhileThreadsComeAndGo() throws InterruptedException {
    var running = new AtomicInteger();
    var tooMany = new AtomicBoolean();
    try (var workers = new Workers("test", 2, Duration.ofNanos(20_000))) {
      for (int burst = 0; burst < 500; burst++) {
        var done = new CountDownLatch(1 + burst % 5);
        for (long left = done.getCount(); left > 0; left--) {
          workers.execute(
              () -> {
                tooMany.compareAndSet(false, running.incrementAndGet() > 2);
                LockSupport.parkNanos(10_000);
                running.decrementAndGet();
                done.countDown();
              });
        }
        done.await();
      }
    }
    assertThat(tooMany).isFalse();
  }

  @Test
  void closingFinishesTheTakenTasksInOrderAndDropsLaterOnes() throws InterruptedException {
    var workers = new Workers("test", 1, LONG);
    Thread thread = threadOfATask(workers);
    var gate = new CompletableFuture<Void>();
    List<Integer> ran = new CopyOnWriteArrayList<>();
    workers.execute(gate::join);
    IntStream.range(0, 3).forEach(number -> workers.execute(() -> ran.add(number)));
    workers.close();
    workers.execute(() -> ran.add(3));
    gate.complete(null);
    thread.join();
    assertThat(ran).containsExactly(0, 1, 2);
  }

  private static Thread threadOfATask(Workers workers) {
    return CompletableFuture.supplyAsync(Thread::currentThread, workers).join();
  }
}
