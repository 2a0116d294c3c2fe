package io.evenkeel.map;

import io.evenkeel.map.CoordinatorCalls.Ticket;
import io.evenkeel.runtime.Permit;
import java.util.concurrent.CompletableFuture;

/** Asks the coordinators to change the map. */
@FunctionalInterface
public interface CoordinatorClient {
  /**
   * Batches the command with others, finds the leader and retries for some seconds. The future
   * never fails: when no answer comes it holds {@link Outcome.Unknown}. A command may be applied
   * late or more than once, so each says what it expects to find.
   */
  default CompletableFuture<Outcome> submit(Command command) {
    return submit(command, Permit.ALWAYS);
  }

  /**
   * The same, but the leader takes it only within a {@link Ticket}'s life of the permit holding.
   */
  CompletableFuture<Outcome> submit(Command command, Permit permit);

  /**
   * The same for a request's command, which is {@linkplain Outcome.Late late} if it goes against a
   * later request. A client whose commands take effect at once has no order to restore.
   */
  default CompletableFuture<Outcome> submit(Command command, Intent intent, Permit permit) {
    return submit(command, permit).whenComplete((outcome, _) -> intent.met(outcome));
  }
}
