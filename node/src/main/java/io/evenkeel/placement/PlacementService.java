package io.evenkeel.placement;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.OwnGroups;
import io.evenkeel.map.Publications;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.bank.BankMessage;
import io.evenkeel.placement.bank.Beat;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.placement.bank.Orders;
import io.evenkeel.placement.bank.Teller;
import io.evenkeel.placement.counts.CountReporter;
import io.evenkeel.placement.counts.Inflow;
import io.evenkeel.placement.counts.OffHeap;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.placement.counts.WriteQueue;
import io.evenkeel.placement.gate.Desk;
import io.evenkeel.placement.gate.GateProtocol.Room;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.gate.Window;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.report.Answers;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Threads;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordReader;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;

/**
 * A server's part in placement, on three threads: one counts words and answers claims, one takes
 * reports and plans moves, and one is the bank's. Replication takes it as its placer and as a
 * listener, and is then handed to {@link #moveWith}. Thread-safe. Close it before the record store.
 */
public final class PlacementService implements Placer, ChangeListener, AutoCloseable {
  private static final Duration WAITS_LOGGED_EVERY = Duration.ofSeconds(10);

  private static final long RECONSIDERED_EVERY_NANOS = Duration.ofMillis(50).toNanos();

  /** Placing a load levels its words, so moves are seldom looked for meanwhile. */
  private static final long PLANNED_IN_A_LOAD_NANOS = Duration.ofSeconds(1).toNanos();

  /** An index keeps at most three of these threads busy, however slow its listings are. */
  private static final int ANALYSTS = 12;

  /** The parts of a server that placement works with. It closes the threads itself. */
  public record Host(
      int server,
      Threads threads,
      MapSource maps,
      RemoteCoordinators coordinators,
      Network network,
      Calls calls,
      Tree tree,
      SharedWork shared,
      RecordReader records,
      ShareCounter.Holdings holdings,
      Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks,
      Path scratchFolder) {}

  private final Host host;
  private final boolean steers;
  private final Loop counting;
  private final Loop planning;
  private final Loads loads;
  private final OffHeap scratch;
  private final ShareCounter counter;
  private final Desk desk;
  private final WriteQueue writes;
  private final Inflow inflow;
  private final Shortages shortages;

  private final CountReporter reporter;
  private final Watcher watcher;
  private final MoveDriver moves;
  private final ReturningServers returning;
  private final Banking banking;
  private final Teller teller;
  private final Answers answers;
  private final Beat plans;
  private final BalanceWaits waits;

  /** By index id. */
  private final Map<Long, Window> windows = new ConcurrentSkipListMap<>();

  private final Admitter admitter;
  private final ShapeCache<BalanceRoles> roles = new ShapeCache<>(BalanceRoles::new);

  /** The latest report of each server, until the planning thread takes it. */
  private final ConcurrentNavigableMap<Integer, CountReporter.Update> unread =
      new ConcurrentSkipListMap<>();

  private final AtomicBoolean reconsidering = new AtomicBoolean();
  private volatile long reconsideredAtNanos;
  private final AtomicLong advances = new AtomicLong();

  // For the counting thread.
  private final OwnGroups ownGroups;
  private ClusterMap lastMap = ClusterMap.EMPTY;

  private Role role = Role.IDLE;
  private boolean hasOpenedGroups;
  private long movedWhenSteered;

  private PlacementService(ClusterConfig cluster, Host host) {
    this.host = host;
    counting = host.threads().loop("word-counts");
    planning = host.threads().loop("move-plans");
    Executor analysts = host.threads().pool("word-analysis", ANALYSTS);
    steers = cluster.placement() == ClusterConfig.Placement.TWO_CHOICE;
    ownGroups = new OwnGroups(host.server());
    loads = new Loads(host.server());
    reconsideredAtNanos = planning.nowNanos();
    scratch = new OffHeap(host.scratchFolder());
    counter =
        new ShareCounter(
            host.server(),
            counting,
            analysts,
            host.maps(),
            host.records(),
            host.holdings(),
            scratch,
            () -> loads.means().words());
    writes = new WriteQueue(counting);
    shortages = new Shortages(planning);
    returning = new ReturningServers(counting, this::returningChanged);
    banking = new Banking(host, counting, returning, steers);
    teller = new Teller(counting, banking.post(), counter.ledger(), new TellersHost());
    var tickets =
        new Tickets(
            host.calls(), host.network(), host.maps(), shortages, planning.random().nextLong());
    reporter = new CountReporter(host.server(), counting, host.network(), counter, loads::means);
    watcher = new Watcher(planning, loads, () -> writes.executeInTurn(teller::hurry));
    waits = new BalanceWaits(counting, () -> counting.execute(teller::hurry));
    moves =
        new MoveDriver(
            host.maps(),
            new MoveDriver.Tools(
                planning,
                analysts,
                host.threads().backgroundPool("move-search", ANALYSTS),
                host.records(),
                host.holdings().finder(host.maps()),
                loads,
                tickets,
                waits::stuck,
                steers));
    desk =
        new Desk(
            host.server(),
            counting,
            host.network(),
            counter.ledger(),
            () -> counter.exact().isDone());

    inflow = new Inflow(counter, desk::landed);
    var leading = new Answers.Leading(moves::moved, waits::count);
    answers = new Answers(host.server(), counting, writes, host.maps(), loads, counter, leading);
    plans = new Beat(planning, Duration.ofMinutes(1).toNanos(), moves::plan);

    var placing =
        new Placing(
            loads,
            counter.ledger(),
            shortages,
            waits,
            index ->
                windows.computeIfAbsent(
                    index, _ -> new Window(planning, teller::leastTrip, teller::trip)));
    var passes =
        new Passes(
            planning,
            host.network(),
            host.maps(),
            () -> loads.means().words(),
            planning.random().nextLong());
    admitter = new Admitter(planning, host.maps(), moves, placing, tickets, passes);
  }

  public static PlacementService start(ClusterConfig cluster, Host host) {
    var service = new PlacementService(cluster, host);
    service.begin();
    return service;
  }

  private void begin() {
    answers.registerWith(host.tree());
    counter.onChange(this::countsChanged);
    counter.onSpaceCleared(teller::clearSpace);
    counter.findDeletedWordsWith(desk::deletedWords);
    banking.start(this::toTeller);
    if (steers) {

      host.network()
          .listen(CountReporter.Update.class, Runnable::run, (_, update) -> reported(update));
      host.network()
          .listen(
              Room.class, Runnable::run, (_, room) -> shortages.met(room.server(), room.needs()));
      host.network()
          .listen(Readmission.Back.class, counting, (_, back) -> returning.heard(back.run()));
      desk.serve(host.calls(), writes);
      counting.every(WAITS_LOGGED_EVERY, () -> waits.log(counter.counts()::nameOrHash));
    }
    host.maps().subscribe(counting, this::mapChanged);
    new Takeover(
            host.server(),
            planning,
            host.maps(),
            host.coordinators()::submit,
            () -> new LevelCheck(planning, loads::isPromised, this::areWordsLevel),
            steers)
        .start();
  }

  private CompletableFuture<Boolean> areWordsLevel() {
    return UncheckedWords.areLevel(host.shared(), host.maps());
  }

  /** Why the root cannot vouch for the promise just now, if this server is that. */
  public Optional<Lapse> lapse() {
    return steers ? banking.lapse() : Optional.empty();
  }

  /** Starts to plan moves for the groups that this server leads. */
  public void moveWith(Mover mover) {
    moves.moveWith(mover);
  }

  @Override
  public int admit(Write write) {
    return (steers ? admitter : BY_HASH).admit(write);
  }

  @Override
  public void tried(Waiter waiter) {
    admitter.tried(waiter);
  }

  @Override
  public long advances() {
    return advances.get();
  }

  @Override
  public boolean choosesAnew() {
    return steers;
  }

  @Override
  public CompletableFuture<Void> readmit(BooleanSupplier following) {
    return steers
        ? Readmission.start(
            planning, // A recount holds the other up for seconds.
            host.maps(),
            new Readmission.Parts(
                host.server(),
                () -> counting.execute(this::announceReturn),
                loads::isPromised,
                this::areWordsLevel,
                following))
        : CompletableFuture.completedFuture(null);
  }

  private void announceReturn() {
    if (counter.exact().isDone() && teller.isFunded()) {
      Replica run = lastMap.server(host.server()).replica();
      returning.heard(run);
      reporter.tellWatchers(new Readmission.Back(run));
    }
  }

  @Override
  public boolean isReadmitting(Replica run) {
    return returning.include(run);
  }

  @Override
  public void foresee(int group, Listing replaced) {
    if (steers) {
      moves.learnHere(group, replaced);
    }
  }

  @Override
  public void applied(int group, LogPoint point, List<Change> changes) {
    moves.applied(group, changes);
    windows.values().forEach(window -> window.committed(group, point.position()));
    List<Change> served = changes.stream().filter(counter::concerns).toList();
    if (!served.isEmpty()) {
      inflow.add(executorFor(served), group, point.position(), served);
    }
  }

  /** A statement that missed a move would leave its listing in the bank twice. */
  private Executor executorFor(List<Change> served) {
    if (served.stream().anyMatch(Change::isMove)) {
      return writes::executeInTurn;
    }
    return served.size() == 1 && reporter.canWait() && !desk.isLending()
        ? writes::executeUnhurried
        : writes;
  }

  @Override
  public void reset(int group) {
    moves.reset(group);
    windows.values().forEach(window -> window.committed(group, Long.MAX_VALUE));
    writes.executeInTurn(
        () -> {
          counter.recount(group);
          hasOpenedGroups = true;
        });
  }

  private void reported(CountReporter.Update update) {
    unread.put(update.server(), update);
    reconsider();
  }

  private void countsChanged() {
    if (steers) {
      teller.countsChanged();
      reporter.countsChanged();
    }
  }

  private void toTeller(BankMessage message) {
    if (message instanceof BankMessage.Open) {
      counter.mapChanged(host.maps().current()); // No deleted index's words may enter the term.
    }
    teller.receive(message);
    if (steers && teller.isFunded()) {
      reporter.funded();
    }
  }

  private void steered(Means means) {
    boolean newList = means.words().id() != loads.means().words().id();
    long moved = moves.moved();
    boolean forced = means.forcesMoves();
    if ((forced && moved != movedWhenSteered) || means.stuckCapsDifferFrom(loads.means())) {
      advances.incrementAndGet();
    }
    movedWhenSteered = moved;
    loads.steer(means);
    if (!steers) {
      return;
    }
    if (newList) {
      reporter.sendSoon();
    } else if (forced) {
      reporter.countsChanged();
    }
    planning.execute(
        () -> {
          watcher.takeAll();
          if (loads.means().forcesMoves()) {

            moves.hurry();
          }
          reconsider();
        });
  }

  /** That goes through every word, so it takes all reports together, and is not done often. */
  private void reconsider() {
    if (!reconsidering.getAndSet(true)) {
      long delay = reconsideredAtNanos + RECONSIDERED_EVERY_NANOS - planning.nowNanos();
      planning.schedule(Duration.ofNanos(Math.max(0, delay)), this::takeReports);
    }
  }

  private void takeReports() {
    reconsideredAtNanos = planning.nowNanos();
    reconsidering.set(false);
    for (var next = unread.pollFirstEntry(); next != null; next = unread.pollFirstEntry()) {
      if (watcher.receive(next.getValue())) {
        moves.hurry();
      }
    }
    boolean loading = loads.isLoading(planning.nowNanos());
    if (loads.hasFullServer()) {
      plans.after(0);
    } else {
      plans.sparinglyAfter(loading ? PLANNED_IN_A_LOAD_NANOS : 0);
    }
  }

  /**
   * Its cost is in step with this server's own groups, unless a server or a group's shape changes.
   */
  private void mapChanged(ClusterMap map) {

    if (!map.indexes().equals(lastMap.indexes())) {
      windows.keySet().removeIf(map::hasDeleted);
      planning.execute(() -> watcher.indexesChanged(map::hasDeleted));
    }
    lastMap = map;
    counter.mapChanged(map);
    counting.schedule(
        Publications.namedWithin(map.servers().size()),
        () -> teller.pass(map.version(), ShareCounter.generationsIn(map)));
    watch(map);
  }

  private void returningChanged() {
    watch(lastMap);
    planning.execute(moves::hurry);
  }

  private void watch(ClusterMap map) {
    List<Group> own = ownGroups.in(map);
    ClusterMap joined = returning.joined(map);
    Watch watch =
        Watch.of(
            joined,
            roles.in(joined),
            host.server(),
            own.stream().map(group -> joined.group(group.id())).toList());

    Role before = role;
    role = roles.in(joined).of(host.server());
    if (role != before) {
      teller.hurry();
    }
    if (steers) {
      reporter.mapChanged(map, watch);
      desk.ledBy(
          own.stream()
              .collect(Collectors.toMap(Group::id, group -> map.server(group.leader()).address())));
    }
    planning.execute(
        () -> {
          watcher.mapChanged(watch);
          moves.lead(own.stream().filter(group -> group.leader() == host.server()).toList());
        });
  }

  @Override
  public void close() {
    writes.executeInTurn(counter::close);
    host.threads().close();
    scratch.close();
  }

  private final class TellersHost implements Teller.Host {
    @Override
    public boolean isExact() {
      return counter.exact().isDone()
          && (hasOpenedGroups || host.maps().current().groupsOf(host.server()).isEmpty());
    }

    @Override
    public Role role() {
      return role;
    }

    @Override
    public long changes() {
      return counter.changes();
    }

    @Override
    public long departedBy() {
      return counter.departedBy();
    }

    @Override
    public long moved() {
      return moves.moved();
    }

    @Override
    public List<Long> unlisted(SteeredWords list, LongToIntFunction fromCount) {
      return counter.counts().unsteered(list, fromCount);
    }

    @Override
    public News takeNews(boolean withSketch) {
      News news = withSketch ? counter.takeNews() : News.NONE;
      return new News(news.writes(), news.written(), waits.takeStuck());
    }

    @Override
    public void steer(Means means, Orders orders) {
      answers.told(orders);
      steered(means);
    }

    @Override
    public void roomChanged() {
      desk.roomChanged();
    }
  }
}
