package io.evenkeel.sim.cluster;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Sends each request to a random router, on a connection of its own. */
final class ApiClient {
  private final SimCluster cluster;
  private int waiting;

  ApiClient(SimCluster cluster) {
    this.cluster = cluster;
  }

  boolean idle() {
    return waiting == 0;
  }

  void awaitGreen() {
    var last = new AtomicReference<Answer>();
    cluster.await(
        () -> {
          send(new Call("GET", "/_cluster/health", ""), last::set, () -> {});
          awaitReplies();
          return last.get().json().path("status").asText().equals("green");
        },
        SeededRun.RECOVERY_LIMIT,
        () -> "never green: " + last);
  }

  void awaitReplies() {
    cluster.await(this::idle, SeededRun.RECOVERY_LIMIT, () -> "a request has no reply");
  }

  /** Calls one of the two, once: {@code broken} if the router dies or the client hangs up. */
  Connection send(Call call, Consumer<Answer> answered, Runnable broken) {
    RouterProcess router = cluster.any(cluster.routers);
    var connection = new Connection(router.address, broken);
    if (router.node.isAlive()) {
      router.onDeath(connection::hangUp);
      router.http.send(
          call,
          () -> connection.closed,
          answer -> {
            Violation.unless(
                !answer.json().at("/error/type").asText().equals("exception"),
                () -> call + " got " + answer);
            connection.close(() -> answered.accept(answer));
          });
    } else {
      cluster.world.after(Duration.ofMillis(1), connection::hangUp);
    }
    return connection;
  }

  final class Connection {
    final Address router;
    private final Runnable broken;
    private boolean closed;

    private Connection(Address router, Runnable broken) {
      this.router = router;
      this.broken = broken;
      waiting++;
    }

    void hangUp() {
      close(broken);
    }

    private void close(Runnable then) {
      if (!closed) {
        closed = true;
        waiting--;
        then.run();
      }
    }
  }
}
