package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Patience with a busy or recovering cluster, for one request that is safe to repeat. */
public final class Retry {
  private static final Set<Integer> PASSING = Set.of(429, 500, 502, 503, 504);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  private final long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  /** Whether a write that got this status, or was not refused at all, may have been applied. */
  static boolean mayHaveApplied(int status) {
    return status != 429 && status != 503;
  }

  static boolean mayPass(int status) {
    return PASSING.contains(status);
  }

  /** Returns the first reply that waiting would not change. */
  public Response send(ClusterClient client, Request request) {
    Response response;
    do {
      response = attempt(client, request, () -> {});
    } while (response == null);
    return response;
  }

  /**
   * Sends it once. If another try may do better, it waits and returns null.
   *
   * @param inDoubt runs if the request may have been applied all the same
   */
  @Nullable Response attempt(ClusterClient client, Request request, Runnable inDoubt) {
    String trouble;
    try {
      Response response = client.send(request);
      if (!mayPass(response.status())) {
        return response;
      }
      trouble = response.reason();
      if (mayHaveApplied(response.status())) {
        inDoubt.run();
      }
    } catch (CommandException noReply) {
      trouble = String.valueOf(noReply.getMessage());
      if (!ClusterClient.neverSent(noReply)) {
        inDoubt.run();
      }
      if (noReply.getCause() instanceof HttpTimeoutException) {
        sleep(trouble);
        return null;
      }
    }
    pause(client, trouble);
    return null;
  }

  /**
   * Waits after any failure but a timeout. The fault may be the router's, so those that are resting
   * get their turns again: a rest outlasts the patience.
   */
  void pause(ClusterClient client, String trouble) {
    client.endRests();
    sleep(trouble);
  }

  /** Waits longer each time, and throws once it has waited enough. */
  private void sleep(String trouble) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new CommandException(
          "Gave up after %d s of trying: %s".formatted(PATIENCE.toSeconds(), trouble));
    }
    Wait.sleep(
        Duration.ofMillis(ThreadLocalRandom.current().nextLong(pauseMillis, 2 * pauseMillis)));
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
  }
}
