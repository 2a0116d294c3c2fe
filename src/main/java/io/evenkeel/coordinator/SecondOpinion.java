package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a leader that hears few servers whether the others are down, or it is cut off from them.
 * One that is cut off must give way: it would take no eviction from them, and mark them down.
 */
final class SecondOpinion {
  /** Asks another coordinator how many of these servers answer it. */
  record Ask(List<Address> servers) implements Request<Integer> {}

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int SAMPLE = 32;

  private final List<Address> coordinators;
  private final Loop loop;
  private final Calls calls;
  private boolean seeking;

  SecondOpinion(List<Address> coordinators, Loop loop, Calls calls) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.calls = calls;
  }

  static CompletableFuture<Integer> answering(List<Address> servers, Calls calls) {
    return Futures.all(
            servers.stream()
                .map(server -> calls.call(server, new Probe(false), TIMEOUT))
                .map(reply -> reply.handle((answer, _) -> answer != null))
                .toList())
        .thenApply(answers -> Collections.frequency(answers, true));
  }

  /**
   * Runs the action if another coordinator hears twice as many servers as this one does, both
   * before and after. With a smaller margin, two could take turns to give way.
   */
  void seek(ClusterMap map, Runnable ifCutOff) {
    if (seeking) {
      return;
    }
    seeking = true;
    List<Address> sample = sample(map);
    Replies.onLoop(
        answering(sample, calls).thenComposeAsync(own -> isOutdone(sample, own), loop),
        loop,
        cutOff -> {
          seeking = false;
          if (Boolean.TRUE.equals(cutOff)) {
            ifCutOff.run();
          }
        });
  }

  private CompletableFuture<Boolean> isOutdone(List<Address> sample, int own) {
    if (!outdoes(sample.size(), own)) {
      return completedFuture(false);
    }
    return Futures.all(
            coordinators.stream()
                .map(each -> calls.call(each, new Ask(sample), TIMEOUT.multipliedBy(2)))
                .map(reply -> reply.exceptionally(_ -> 0))
                .toList())
        .thenApply(Collections::max)
        .thenComposeAsync(
            best ->
                outdoes(best, own)
                    ? answering(sample, calls).thenApply(again -> outdoes(best, again))
                    : completedFuture(false),
            loop);
  }

  private static boolean outdoes(int theirs, int own) {
    return theirs > own && theirs >= 2 * own;
  }

  private List<Address> sample(ClusterMap map) {
    var servers = new ArrayList<>(map.servers());
    servers.removeIf(server -> server.state() == ServerInfo.State.GONE);
    Collections.shuffle(servers, loop.random());
    return servers.stream().limit(SAMPLE).map(ServerInfo::address).toList();
  }
}
