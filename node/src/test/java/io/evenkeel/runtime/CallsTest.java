package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server whose executor has fallen behind. */
class CallsTest {
  public record Reply(int number) {}

  public record Large(int number) implements NodeRequest<Reply> {
    @Override
    public long queuedBytes() {
      return 8 << 20;
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.boot(new Address("server", 1));
  private final Calls calls = node.calls();
  private final List<Runnable> queued = new ArrayList<>();
  private final List<Integer> handled = new ArrayList<>();

  CallsTest() {
    calls.serve(
        Large.class,
        queued::add,
        request -> {
          handled.add(request.number);
          return CompletableFuture.completedFuture(new Reply(request.number));
        });
  }

  @Test
  void aRequestWhoseCallerHasGivenUpIsNotHandled() {
    var _ = call(1);
    world.runFor(Duration.ofSeconds(2));
    var _ = call(2);

    catchUp();

    assertThat(handled).containsExactly(2);
  }

  @Test
  void aFullQueueRefusesAtOnceUntilItHasRoomAgain() {
    var _ = call(1);
    var _ = call(2);

    assertThat(call(3)).isCompletedExceptionally();
    catchUp();
    var _ = call(4);
    catchUp();
    assertThat(handled).containsExactly(1, 2, 4);
  }

  private CompletableFuture<Reply> call(int number) {
    var reply = calls.call(node.self(), new Large(number), Duration.ofSeconds(1));
    world.runFor(Duration.ofMillis(100));
    return reply;
  }

  private void catchUp() {
    queued.forEach(Runnable::run);
    queued.clear();
  }
}
