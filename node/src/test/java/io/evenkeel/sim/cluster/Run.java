package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.replication.SimServer;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A run of replication and its clients. Stand-ins do the rest, so it is quick, and can look inside
 * them.
 */
final class Run extends SeededRun {
  private final Clients clients;
  private final Searches searches;

  /** One for each index. Half of the seeds have two, with the same ids in both. */
  private final Ledger[] ledgers;

  private final boolean lateWrites;
  private boolean chased;

  Run(long seed, Consumer<String> trace) {
    this(seed, trace, false);
  }

  /** A kind of its own, since a further client changes the faults that every seed draws. */
  static Run withLateWrites(long seed, Consumer<String> trace) {
    return new Run(seed, trace, true);
  }

  /** It also has searches chase the writes, and indexes that are often a moment late. */
  static Run withChasingSearches(long seed, Consumer<String> trace) {
    var run = new Run(seed, trace, true);
    run.chased = true;
    return run;
  }

  private Run(long seed, Consumer<String> trace, boolean lateWrites) {
    super(seed, trace, _ -> null);
    this.lateWrites = lateWrites;
    ledgers = new Ledger[1 + Math.floorMod(seed, 2)];
    Arrays.setAll(ledgers, _ -> new Ledger(-1, 0));
    clients = new Clients(cluster, tally);
    searches = new Searches(cluster, tally);
  }

  @Override
  void play() {
    world.invariant(() -> searches.checkNextIndex(ledgers));
    IntStream.range(0, ledgers.length).forEach(this::createIndex);
    cluster.await(
        () -> operator.idle() && cluster.unrest().isEmpty(), RECOVERY_LIMIT, () -> "no start");
    startLoad();
    WideSearches wide = world.seed() % 3 == 0 ? searchThroughRelays() : null;
    sufferFaults();
    for (Ledger ledger : ledgers) {
      new FinalAudit(cluster, clients, ledger).run();
    }
    if (wide != null) {
      new LastFailure(cluster, wide, clients, ledgers[0]).run(trace);
    }
  }

  private void createIndex(int place) {
    operator.createIndex(
        "jobs-" + place, id -> ledgers[place] = new Ledger(id, random.nextInt(4, 40)));
  }

  private int anyPlace() {
    return ledgers.length == 1 ? 0 : random.nextInt(ledgers.length);
  }

  @Override
  void recreateIndex() {
    int place = anyPlace();
    Ledger ledger = ledgers[place];
    if (!ledger.closed) {
      trace.accept(Faults.Kind.INDEX_RECREATED.toString());
      ledger.closed = true;
      operator.order(new Command.DeleteIndex(ledger.indexId), _ -> createIndex(place));
    }
  }

  private void startLoad() {
    var shuffler = new Shuffler(cluster, tally);
    double moveChance = pick(0, 5, 30) / 100.0;
    cluster.repeat(
        pick(30, 100, 500), () -> loaded(() -> clients.writeAndChaseSome(ledgers[anyPlace()])));
    if (lateWrites) {
      cluster.repeat(300, () -> loaded(() -> clients.writeLate(ledgers[anyPlace()])));
    }
    if (chased) {
      chaseWrites();
    }
    cluster.repeat(pick(30, 100), () -> loaded(() -> clients.readSome(ledgers[anyPlace()])));
    cluster.repeat(100, () -> loaded(() -> searches.search(ledgers[anyPlace()])));
    cluster.repeat(500, () -> shuffler.moveSome(loading ? moveChance : 0));
  }

  private void chaseWrites() {
    var chasers = new ChasingSearches(cluster, tally);
    Consumer<Ledger> write =
        ledger -> clients.writeSome(ledger).forEach(id -> chasers.chase(ledger, id));
    cluster.repeat(200, () -> loaded(() -> write.accept(ledgers[anyPlace()])));
    cluster.repeat(500, () -> loaded(this::delayAnIndex));
  }

  private void delayAnIndex() {
    SimServer run = cluster.any(cluster.servers).run();
    if (run != null) {
      run.index().hesitate(cluster.upTo(Duration.ofMillis(pick(50, 600))));
      if (random.nextInt(4) == 0) {
        run.index().forgetReplaced();
      }
    }
  }

  private WideSearches searchThroughRelays() {
    var wide = new WideSearches(cluster, tally, 1);
    cluster.repeat(300, () -> loaded(wide::search));
    return wide;
  }
}
