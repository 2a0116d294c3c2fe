package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * As a {@link ChaseRun}, but with a stand-in for the search index, so that many more seeds can run.
 * Its searches ask the members' guards themselves, and so take no time on the network.
 */
final class GuardChaseRun extends LaggingRun {
  private static final Duration LEAST_GAP = Duration.ofNanos(1);
  private static final Duration PROBE_GAP = Duration.ofMillis(3);

  private final Clients clients = new Clients(cluster, tally);
  private final ChasingSearches searches = new ChasingSearches(cluster, tally);

  /** Gets and searches each end waits that the other would meet, so some seeds probe with one. */
  private final double getChance = pick(0, 0, 20, 100) / 100.0;

  private Ledger ledger;
  private MemberGets gets;

  GuardChaseRun(long seed, Consumer<String> trace) {
    super(seed, trace, _ -> null);
  }

  @Override
  void play() {
    var indexId = new CompletableFuture<Long>();
    operator.createIndex(indexId::complete);
    cluster.await(
        () -> indexId.isDone() && cluster.unrest().isEmpty(), RECOVERY_LIMIT, () -> "no start");
    world.runFor(Duration.ofSeconds(1)); // Every router has the index by then.
    ledger = new Ledger(indexId.join(), pick(2, 5, 12));
    gets = new MemberGets(cluster, ledger.indexId);
    ledger.ids.forEach(id -> id.onRise = () -> world.after(LEAST_GAP, () -> chase(id)));

    repeat(pick(30, 150, 600), this::writeSome);
    var exact = new Searches(cluster, tally);
    repeat(100, () -> exact.search(ledger));
    repeat(5, () -> exact.checkNextIndex(ledger));
    repeat(30, this::searchAcross);
    var shuffler = new Shuffler(cluster, tally);
    cluster.repeat(500, () -> shuffler.moveSome(0));
    sufferLags(() -> {});
    new FinalAudit(cluster, clients, ledger).run();
  }

  private void writeSome() {
    long sentNanos = world.nowNanos();
    List<IdHistory> ids = clients.writeSome(ledger);
    ids.forEach(id -> probe(id, id.next() - 1, sentNanos));
    if (!ids.isEmpty()) {
      ambush();
    }
  }

  private void searchAcross() {
    Duration spread = Duration.ofMillis(pick(0, 5, 200));
    searches.searchAcross(ledger, cluster.any(ledger.ids), anyRecentMap(), spread);
  }

  /** Asks one member after another, ever less often, until some reply has shown the write. */
  private void probe(IdHistory id, int write, long sentNanos) {
    if (id.floor() < write && id.next() == write + 1 && id.busy()) {
      ClusterMap asOf = anyRecentMap();
      ServerInfo member = cluster.any(members(id, asOf));
      if (random.nextDouble() < getChance) {
        get(id, member);
      } else {
        searches.searchAt(ledger, id, member, asOf);
      }
      Duration gap = PROBE_GAP.plusNanos((world.nowNanos() - sentNanos) / 5);
      world.after(cluster.upTo(gap), () -> probe(id, write, sentNanos));
    }
  }

  private void chase(IdHistory id) {
    ClusterMap asOf = anyRecentMap();
    for (ServerInfo member : members(id, asOf)) {
      searches.searchAt(ledger, id, member, asOf);
      if (getChance > 0 || random.nextInt(4) == 0) {
        get(id, member);
      }
      Duration later = cluster.upTo(Duration.ofMillis(pick(1, 20, 300)));
      world.after(later, () -> searches.searchAt(ledger, id, member, anyRecentMap()));
    }
  }

  private void get(IdHistory id, ServerInfo member) {
    int floor = id.floor();
    gets.get(
        id.id,
        member,
        (listing, look) -> {
          id.found(listing, floor, look);
          tally.count(MemberGets.ANSWERED);
        });
  }

  private ClusterMap anyRecentMap() {
    ClusterMap map = searches.anyRecentMap();
    return ledger.isCurrentIn(map) ? map : cluster.map();
  }

  private static List<ServerInfo> members(IdHistory id, ClusterMap asOf) {
    return asOf.groupOf(Hashes.of(id.id)).members().stream().map(asOf::server).toList();
  }
}
