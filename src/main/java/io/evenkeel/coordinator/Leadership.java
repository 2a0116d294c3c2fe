package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One spell as the leader: orders commands, probes servers and plans members. */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private static final CoordinatorCalls.Reply NOTHING_DONE = new CoordinatorCalls.Done(List.of());

  private final RaftRunner runner;
  private final Loop loop;
  private final FeatureLevel level;
  private final Bypass calls;
  private final Excuses excuses;
  private final CommandBatcher sequencer;
  private final Prober prober;
  private final RouterPoll routerPoll;
  private final GroupPlanner planner;
  private final CutLinks links;
  private final Vouchers vouchers;
  private Census census = new Census(ClusterMap.EMPTY);
  private boolean planning;
  private boolean salvaging;
  private boolean weighingOffer;

  Leadership(
      RaftRunner.Parts parts,
      RaftRunner runner,
      Bypass calls,
      Excuses excuses,
      Supplier<CompletableFuture<List<Address>>> routers) {
    this.runner = runner;
    this.calls = calls;
    this.excuses = excuses;
    loop = parts.loop();
    level = parts.network().level();
    sequencer = new CommandBatcher(runner, loop, () -> census.map().servers().size());
    routerPoll =
        new RouterPoll(loop, calls, runner::map, routers, commands -> submit(commands, false));
    planner = new GroupPlanner(parts.cluster(), parts.tuning().grace(), loop.random());
    prober = new Prober(loop, calls, this::submitOwn, this::probed);
    links = new CutLinks(loop, calls, planner.shortGrace());
    vouchers =
        new Vouchers(
            runner::map,
            parts.cluster().coordinators().size(),
            loop,
            calls,
            this::offered,
            from -> consider(from, true));
  }

  CompletableFuture<CoordinatorCalls.Reply> submit(List<Command> commands, boolean canWait) {
    return mayBeBehindServers()
            || (!vouchers.areEnough() && commands.stream().anyMatch(this::couldFork))
            || (commands.stream().anyMatch(Leadership::trustsNames) && !vouchers.coverEveryGroup())
        ? completedFuture(new CoordinatorCalls.NotLeader(-1))
        : sequencer.submit(commands, canWait);
  }

  RouterPoll routerPoll() {
    return routerPoll;
  }

  Vouchers vouchers() {
    return vouchers;
  }

  /**
   * Whether it defines an index, changes the pins or numbers a server, which a lost map may have
   * done otherwise.
   */
  private boolean couldFork(Command command) {
    ClusterMap map = runner.map();
    return map.laidOut()
        && switch (command) {
          case Command.AsOf(long _, Command.Order order) -> couldFork(order);
          case Command.RegisterServer register -> isNew(map.serverNamed(register.name()));
          case Command.ChangeIndexes change ->
              change.created() != null || !change.redefined().isEmpty();
          default ->
              command instanceof Command.CreateIndex
                  || command instanceof Command.UpdateIndex
                  || command instanceof Command.ChangePins;
        };
  }

  /** Whether it confirms the map, or acts on a name that a lost map may have used otherwise. */
  private static boolean trustsNames(Command command) {
    return switch (command) {
      case Command.AsOf asOf -> trustsNames(asOf.order());
      case Command.ChangeIndexes _, Command.DeleteIndex _, Command.SetEntry _ -> true;
      default -> command.equals(Command.NOTHING);
    };
  }

  private static boolean isNew(@Nullable ServerInfo server) {
    return server == null || server.state() == ServerInfo.State.GONE;
  }

  void submitOwn(Command command) {
    loop.requireInLoop();
    var _ = submit(List.of(command), false);
  }

  /** Until the servers have been asked, a new version could contradict one that they hold. */
  private boolean mayBeBehindServers() {
    return salvaging || excuses.mayHaveLostWrites() || awaitsMap() || needsUpgrade();
  }

  /** Nothing else is done first, since both steps go by the version that the map has now. */
  private boolean needsUpgrade() {
    return runner.map().needsUpgrade() || runner.map().hasUndatedPins();
  }

  /** Whether every coordinator's store was lost, and no server has offered its map yet. */
  boolean awaitsMap() {
    return runner.map().lineage().equals(Lineage.LOST);
  }

  void tick() {
    loop.requireInLoop();
    if (needsUpgrade()) {
      var _ = sequencer.submit(List.of(new Command.Upgrade(), new Command.DatePins()));
      return;
    }
    if (mayBeBehindServers()) {
      if (!salvaging && !awaitsMap()) {
        adopt(Salvage.newest(runner.map(), calls), runner.map().version());
      }
      return;
    }
    vouchers.ask();
    prober.round(census());
    links.round(census());
    plan();
    List<LogPosition> news =
        prober.takeCommits().stream().filter(runner.commits()::isNews).distinct().toList();
    if (!news.isEmpty()) {
      submitOwn(new Command.NoteCommits(news));
    }
  }

  /** A server that has applied less than is known is usually just slow. Only it can tell. */
  private void probed(ServerInfo server, Probe.Reply reply) {
    planner.noteDisk(server.id(), reply.disk(), loop.nowNanos());
    planner.noteStuck(server.id(), reply.stuck());
    List<LogPosition> ahead = runner.commits().beyond(reply.commits());
    if (!ahead.isEmpty() && level.current() >= Probe.AskCommits.LEVEL) {
      var _ =
          calls.call(
              server.address(), new Probe.Remind(reply.bootId(), ahead), Probe.Remind.TIMEOUT);
    }
  }

  List<LogPosition> rolledBack() {
    return runner.commits().refused();
  }

  void plan() {
    if (planning || mayBeBehindServers()) {
      return;
    }
    List<Command> commands =
        planner.plan(census(), prober::isUnreachable, links.cut(), loop.nowNanos());
    if (commands.stream().anyMatch(Command.LayOut.class::isInstance)) {
      vouchers.waive();
      commands = Stream.concat(commands.stream(), Stream.of(new Command.DatePins())).toList();
    }
    if (!commands.isEmpty()) {
      planning = true;
      Replies.onLoop(sequencer.submit(commands), loop, _ -> planning = false);
    }
  }

  /** A node has that version. A leader is behind one only if its whole quorum lost entries. */
  void heard(Address from, long version) {
    loop.requireInLoop();
    if (awaitsMap()) {
      offered(from); // A server that has kept running has no cause to offer its map.
    } else if (version > runner.map().version() && !mayBeBehindServers()) {
      LOG.warn("{} has map version {}, which the coordinators' disks lack.", from, version);
      adopt(Salvage.from(from, calls), version);
    }
  }

  /**
   * A server waits for a map that covers its own. A cluster that is being founded takes none, or a
   * folder left from an earlier one would take it over.
   */
  void offered(Address from) {
    loop.requireInLoop();
    consider(from, false);
  }

  /** A merge skips ahead, so every node then takes a whole map. That also ends a fork. */
  private void consider(Address from, boolean forked) {
    if (weighingOffer || needsUpgrade() || !(runner.map().laidOut() || awaitsMap())) {
      return;
    }
    weighingOffer = true;
    Replies.onLoop(
        Salvage.from(from, calls).thenComposeAsync(found -> weigh(from, found, forked), loop),
        loop,
        _ -> weighingOffer = false);
  }

  private CompletableFuture<CoordinatorCalls.Reply> weigh(
      Address from, ClusterMap found, boolean forked) {
    ClusterMap map = runner.map();
    if (!found.laidOut()
        || (!forked && MapMerger.covers(map, found))
        || MapMerger.conflict(map, found) != null) {
      return completedFuture(NOTHING_DONE);
    }
    LOG.warn("Adding what {} knows of the map, which the coordinators' disks lack.", from);
    return sequencer.submit(List.of(new Command.Merge(found)));
  }

  /** Merges the map that is found, and in any case gets ahead of that version. */
  private void adopt(CompletableFuture<ClusterMap> finding, long version) {
    salvaging = true;
    Replies.onLoop(
        finding.handleAsync((found, _) -> merge(found, version), loop).thenCompose(reply -> reply),
        loop,
        _ -> salvaging = false);
  }

  /**
   * A router gives no map, and another cluster's is of no use. A map that is not laid out stays
   * behind even so, since a running server may yet be heard.
   */
  private CompletableFuture<CoordinatorCalls.Reply> merge(
      @Nullable ClusterMap found, long version) {
    ClusterMap map = runner.map();
    if (found != null && MapMerger.conflict(map, found) == null) {
      return sequencer.submit(List.of(new Command.Merge(found)));
    }
    return map.laidOut()
        ? sequencer.submit(List.of(new Command.Merge(map.withVersion(version))))
        : completedFuture(NOTHING_DONE);
  }

  /** Most versions only raise generations, which no probe or plan depends on. */
  private Census census() {
    ClusterMap map = runner.map();
    if (!map.groupsChangedSince(census.map()).isEmpty()
        || !map.serversChangedSince(census.map()).isEmpty()
        || !map.growth().equals(census.map().growth())
        || !map.laidOut()) {
      census = new Census(map);
    }
    return census;
  }
}
