package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelTest {
  private static final List<Integer> HUNDRED = IntStream.range(0, 100).boxed().toList();

  @Test
  void loopsInsideALoopDoEachItemOnce() throws IOException {
    Queue<Integer> done = new ConcurrentLinkedQueue<>();

    Parallel.forEach(HUNDRED, i -> Parallel.forEach(HUNDRED, j -> done.add(100 * i + j)));

    assertThat(done.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
  }

  @Test
  void aFailureIsThrownOnlyOnceNoItemIsRunning() {
    var running = new AtomicInteger();

    assertThatThrownBy(
            () ->
                Parallel.forEach(
                    HUNDRED,
                    i -> {
                      if (i == 10) {
                        throw new IOException("ten");
                      }
                      running.incrementAndGet();
                      LockSupport.parkNanos(20_000_000);
                      running.decrementAndGet();
                    }))
        .hasMessage("ten");
    assertThat(running).hasValue(0);
  }
}
