package io.evenkeel.tools.bench;

import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/** Sends searches through a {@link PooledClient} that no write can fill. Thread-safe. */
final class SearchClient implements AutoCloseable {
  /** The job seekers, each of whom keeps to one URL and one preference. */
  static final int USERS = 1_024;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final PooledClient client;
  private final IntFunction<String> pathOfUser;

  SearchClient(Endpoint endpoint, IntFunction<String> pathOfUser) {
    this.pathOfUser = pathOfUser;
    client = new PooledClient(endpoint, "search");
  }

  /** Completes with the reply, whatever its status, or fails within the timeout. */
  CompletableFuture<Response> send(int user, String body) {
    return client.send(user, Request.post(pathOfUser.apply(user), body).withTimeout(TIMEOUT));
  }

  /** See {@link PooledClient#connect}. */
  void connect(int count) {
    client.connect(count);
  }

  /** The thread that sends a user's searches. */
  Executor threadOf(int user) {
    return client.threadOf(user);
  }

  @Override
  public void close() {
    client.close();
  }
}
