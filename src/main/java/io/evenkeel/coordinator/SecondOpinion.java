package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a leader that hears no server whether they are down, or it is cut off from them. One that
 * is cut off must give way: it would take no eviction, and mark every server down.
 */
final class SecondOpinion {
  /** Asks another coordinator whether that server answers it. */
  record Ask(Address server) implements Request<Boolean> {}

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final List<Address> coordinators;
  private final Loop loop;
  private final Calls calls;

  SecondOpinion(List<Address> coordinators, Loop loop, Calls calls) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.calls = calls;
  }

  static CompletableFuture<Boolean> answers(Address server, Calls calls) {
    return calls.call(server, new Probe(false), TIMEOUT).handle((reply, _) -> reply != null);
  }

  /** Runs the action if a server answers another coordinator, and after that still not this one. */
  void seek(ClusterMap map, Runnable ifCutOff) {
    ServerInfo server = map.server(loop.random().nextInt(map.servers().size()));
    if (server.state() == ServerInfo.State.GONE) {
      return;
    }
    for (Address coordinator : coordinators) {
      Replies.onLoop(
          calls.call(coordinator, new Ask(server.address()), TIMEOUT.multipliedBy(2)),
          loop,
          answered -> {
            if (Boolean.TRUE.equals(answered)) {
              tryAgain(server.address(), ifCutOff);
            }
          });
    }
  }

  private void tryAgain(Address server, Runnable ifSilent) {
    Replies.onLoop(
        answers(server, calls),
        loop,
        answered -> {
          if (Boolean.FALSE.equals(answered)) {
            ifSilent.run();
          }
        });
  }
}
