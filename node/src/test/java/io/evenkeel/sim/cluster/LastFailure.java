package io.evenkeel.sim.cluster;

import io.evenkeel.fanout.Answer;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Fails one server of a cluster that has recovered. Whatever the earlier faults left behind in the
 * map, the routers and the relays, every search and read must still be complete, and soon.
 */
final class LastFailure {
  private enum Kind {
    KILLED(500),
    FROZEN(500),
    /** Routers still reach it, so as a relay it must first give up on its range. */
    CUT_OFF_FROM_SERVERS(2_000);

    final int limitMillis;

    Kind(int limitMillis) {
      this.limitMillis = limitMillis;
    }
  }

  private static final Duration CALM = Duration.ofSeconds(3);
  private static final Duration PERIOD = Duration.ofMillis(150);
  private static final int ROUNDS = 30;

  private final SimCluster cluster;
  private final WideSearches wide;
  private final Clients clients;
  private final Ledger ledger;

  LastFailure(SimCluster cluster, WideSearches wide, Clients clients, Ledger ledger) {
    this.cluster = cluster;
    this.wide = wide;
    this.clients = clients;
    this.ledger = ledger;
  }

  void run(Consumer<String> trace) {
    var _ = wide.search();
    cluster.world.runFor(CALM);
    ClusterMap map = cluster.map();
    if (!cluster.unrest().isEmpty()
        || map.groups().stream().anyMatch(group -> group.inSync().size() < 3)) {
      return;
    }
    ServerProcess victim =
        cluster.at(cluster.any(map.servers().stream().filter(ServerInfo::live).toList()));
    Kind kind = cluster.any(List.of(Kind.values()));
    String failure = victim + " " + kind;
    trace.accept(failure);
    clients.overwrite(ledger, ledger.ids.stream().filter(id -> !id.busy()).toList());
    cluster.world.runFor(cluster.upTo(Duration.ofMillis(10)));
    strike(victim, kind);
    var limit = Duration.ofMillis(kind.limitMillis);
    for (int round = 0; round < ROUNDS; round++) {
      expect(wide.search(), LastFailure::isComplete, limit, "a search with " + failure);
      expect(
          clients.read(ledger, ledger.ids, limit.multipliedBy(2)),
          results -> !results.contains(ReadResult.UNCONFIRMED),
          limit,
          "a read with " + failure);
      cluster.world.runFor(PERIOD);
    }
    cluster.world.runFor(limit);
  }

  private void strike(ServerProcess victim, Kind kind) {
    switch (kind) {
      case KILLED -> victim.kill();
      case FROZEN -> victim.node.pause();
      case CUT_OFF_FROM_SERVERS ->
          cluster.servers.forEach(other -> cluster.world.cut(victim.address, other.address));
    }
  }

  private static boolean isComplete(Answer answer) {
    return answer.coverage().missing().isEmpty();
  }

  private <T> void expect(
      CompletableFuture<T> reply, Predicate<T> complete, Duration limit, String what) {
    cluster.world.after(
        limit,
        () -> {
          Violation.unless(reply.isDone(), () -> what + " was slow");
          Violation.unless(complete.test(reply.join()), () -> what + " was incomplete");
        });
  }
}
