package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.Questions.Hurry;
import io.evenkeel.placement.Questions.Report;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Reports this server's counts to the leaders of its groups, and gives their reports to its own
 * {@link Loads}. Each report is whole, so a lost one needs no repair.
 */
final class Neighbours {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long BUSY_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long IDLE_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long STALE_NANOS = Duration.ofSeconds(15).toNanos();

  /** A report goes out early once one listing in this many has changed. */
  private static final int EARLY_AT_ONE_IN = 200;

  private static final int EARLY_AT_LEAST = 16;

  private record Heard(Report report, long nanos) {}

  private final int self;
  private final Loop loop;
  private final Network network;
  private final Loads loads;
  private final Gate gate;
  private final AtomicBoolean hurrying = new AtomicBoolean();
  private final ShareCounter counter;
  private final Map<Integer, Heard> heard = new HashMap<>();
  private List<Address> leaders = List.of();
  private List<Address> members = List.of();
  private long sentAtNanos;
  private long changesSent;
  private boolean queued;

  Neighbours(int self, Loop loop, Network network, Loads loads, Gate gate, ShareCounter counter) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.loads = loads;
    this.gate = gate;
    this.counter = counter;
    this.sentAtNanos = loop.nowNanos();
  }

  void start() {
    network.listen(Report.class, loop, (_, report) -> receive(report));
    network.listen(Hurry.class, loop, (_, _) -> hurried());
    loop.every(PERIOD, this::tick);
  }

  void mapChanged(ClusterMap map, List<Group> ownGroups) {
    List<List<Integer>> led =
        ownGroups.stream().filter(group -> group.leader() == self).map(Group::members).toList();
    gate.lead(led, map.servers().stream().anyMatch(ServerInfo::fillsNow));
    members =
        led.stream().flatMap(List::stream).distinct().map(id -> map.server(id).address()).toList();
    List<Address> next =
        ownGroups.stream().map(group -> map.server(group.leader()).address()).distinct().toList();
    if (!next.equals(leaders)) {
      leaders = next;
      queueReport();
    }
  }

  /** Takes the reports that were sent for this list before it arrived here, and sends one. */
  void listChanged() {
    heard.values().forEach(last -> use(last.report()));
    queueReport();
  }

  void countsChanged() {
    long enough = counter.counts().count(SteeredWords.EVERY_LISTING) / EARLY_AT_ONE_IN;
    if (counter.changes() - changesSent >= Math.max(enough, EARLY_AT_LEAST)
        && loop.nowNanos() - sentAtNanos >= BUSY_PERIOD_NANOS) {
      queueReport();
    }
  }

  /** Asks the members of the groups that this server leads to report. Thread-safe. */
  void hurry() {
    if (hurrying.compareAndSet(false, true)) {
      loop.schedule(
          Duration.ofNanos(BUSY_PERIOD_NANOS / 2),
          () -> {
            hurrying.set(false);
            members.forEach(member -> network.send(member, new Hurry()));
          });
    }
  }

  private void hurried() {
    if (counter.changes() != changesSent
        && loop.nowNanos() - sentAtNanos >= BUSY_PERIOD_NANOS / 2) {
      queueReport();
    }
  }

  private void tick() {
    long now = loop.nowNanos();
    if (counter.changes() != changesSent || now - sentAtNanos >= IDLE_PERIOD_NANOS) {
      queueReport();
    }
    for (Heard last : List.copyOf(heard.values())) {
      if (now - last.nanos() > STALE_NANOS) {
        heard.remove(last.report().server());
        loads.forget(last.report().server());
      }
    }
  }

  // The report waits its turn behind the changes that are already queued. However far counting
  // lags, it then covers all that was committed here before the last report, as views assume.
  private void queueReport() {
    if (!queued) {
      queued = true;
      loop.execute(this::send);
    }
  }

  private void send() {
    queued = false;
    if (counter.exact().isDone()) {
      SteeredWords words = loads.words();
      var report =
          new Report(
              self, words.id(), counter.counts().counts(words.hashes()), counter.positions());
      leaders.forEach(leader -> network.send(leader, report));
      sentAtNanos = loop.nowNanos();
      changesSent = counter.changes();
    }
  }

  private void receive(Report report) {
    heard.put(report.server(), new Heard(report, loop.nowNanos()));
    use(report);
  }

  private void use(Report report) {
    SteeredWords words = loads.words();
    if (report.listId() == words.id() && report.counts().length == words.size()) {
      gate.report(report.server(), report.counts(), report.positions(), loop.nowNanos());
    }
  }
}
