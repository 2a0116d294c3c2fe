package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.KnownRouters;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapFeed;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Probe;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator, on whatever loop, network and disk it is handed. */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration TICK = Duration.ofMillis(500);

  /** A server's {@link Probe.Offer}, on its way to the leader, which the server may not reach. */
  record Offered(Address server) implements Message {}

  private final RaftRunner.Parts parts;
  private final int index;
  private final long run;
  private final Bypass bypass;
  private final Excuses excuses;
  private final Assurance assurance;
  private final Membership membership;
  private final MapFeed feed;
  private final LevelRaiser levels;
  private final Set<Address> routers;
  private final KnownRouters witnesses;
  private final Precedence precedence;
  private @Nullable Leadership leadership;

  private Coordinator(
      ClusterConfig cluster,
      int index,
      Tuning tuning,
      DurableFile disk,
      Loop loop,
      Network network,
      Calls calls) {
    this.index = index;
    run = loop.random().nextLong();
    bypass = new Bypass(cluster.coordinators(), calls);
    excuses = new Excuses(loop);
    precedence = new Precedence(loop);
    assurance = new Assurance(cluster.coordinators(), loop, calls);
    parts =
        new RaftRunner.Parts(
            cluster, tuning, loop, network, new ServersTime(loop, calls), this::applied);
    membership = new Membership(parts, index, disk, calls, excuses);
    feed = MapFeed.forCoordinator(loop, network, this::inTouch, this::heard);
    routers = RouterRoster.keep(loop, calls);
    witnesses = new KnownRouters(loop, calls);
    levels =
        new LevelRaiser(
            network.level().newest(),
            () -> Stream.concat(cluster.coordinators().stream(), routers.stream()),
            loop,
            calls);
  }

  /** The first-time step: gives one of a new cluster's coordinators its first store. */
  public static void create(ClusterConfig cluster, int index, DurableFile disk) {
    if (disk.contents().byteSize() > 0) {
      throw new IllegalStateException(disk + " exists already.");
    }
    List<RaftMember> founders =
        IntStream.range(0, cluster.coordinators().size())
            .mapToObj(i -> new RaftMember(i, 0))
            .toList();
    LogStore.create(
        new RecordFile(disk),
        new Stored.Identity(cluster.clusterId(), founders.get(index), Roster.founding(founders)),
        List.of());
  }

  /** Starts the coordinator that the network's address stands for. The disk may be old or empty. */
  public static Coordinator start(
      ClusterConfig cluster,
      Tuning tuning,
      DurableFile disk,
      Loop loop,
      Network network,
      Calls calls) {
    int index = cluster.coordinators().indexOf(network.self());
    if (index < 0) {
      throw new IllegalArgumentException(
          network.self() + " is not one of the coordinators " + cluster.coordinators() + ".");
    }
    // The last release starts on a level that this one does not read, and must rise to elect
    // anyone.
    network.level().raise(FeatureLevel.OLDEST);
    var coordinator = new Coordinator(cluster, index, tuning, disk, loop, network, calls);
    network.listen(RaftPacket.class, loop, (_, packet) -> coordinator.receive(packet));
    network.listen(Probe.Offer.class, loop, (from, _) -> coordinator.passOffer(from));
    network.listen(Offered.class, loop, (_, offer) -> coordinator.offered(offer.server()));
    calls.serve(CoordinatorCalls.Submit.class, loop, coordinator::submit);
    calls.serve(
        CoordinatorCalls.AskTicket.class, loop, _ -> completedFuture(coordinator.offerTicket()));
    calls.serve(CoordinatorCalls.Excuse.class, loop, coordinator::excuse);
    calls.serve(CoordinatorCalls.Inquire.class, loop, _ -> completedFuture(coordinator.standing()));
    calls.serve(Assurance.Confer.class, loop, ask -> completedFuture(coordinator.conferred(ask)));
    loop.every(TICK, coordinator::tick);
    coordinator.membership.start();
    return coordinator;
  }

  /** The newest map that it has handed out in this run. */
  public ClusterMap map() {
    return feed.map();
  }

  public boolean leads() {
    RaftRunner runner = membership.runner();
    return runner != null && runner.leads();
  }

  public Standing standing() {
    boolean working = membership.isWorking();
    String detail = !working ? membership.activity() : leads() ? Standing.LEADS : "follows";
    Leadership duties = leadership();
    boolean awaits = duties != null && duties.awaitsMap();
    return new Standing(
        RaftMember.name(index),
        working && !awaits,
        awaits ? "leads, and waits for a server's map" : detail,
        duties == null
            ? List.of()
            : duties.vouchers().awaited().stream().map(ServerInfo::name).toList(),
        duties == null ? List.of() : duties.rolledBack(),
        duties == null ? List.of() : duties.forkedServers(),
        membership.voters());
  }

  private boolean inTouch() {
    RaftRunner runner = membership.runner();
    return runner != null && runner.inTouch();
  }

  private void receive(RaftPacket packet) {
    RaftRunner runner = membership.runner();
    if (runner != null) {
      runner.receive(packet);
      follow(runner);
    }
  }

  private void follow(RaftRunner runner) {
    runner.checkProgress(() -> caughtUp(runner));
    confer(runner);
  }

  private void confer(RaftRunner runner) {
    Leadership duties = leadership();
    if (duties != null) {
      assurance.conferWith(duties.vouchers(), runner.self());
    } else if (membership.isWorking()) {
      assurance.conferWithLeader(runner);
    }
  }

  private boolean conferred(Assurance.Confer follower) {
    Leadership duties = leadership();
    if (duties != null && follower.assured()) {
      duties.vouchers().assuredBy(follower.coordinator());
    }
    return duties != null && duties.vouchers().areEnough();
  }

  private void caughtUp(RaftRunner runner) {
    feed.replace(runner.map());
    leadership =
        runner.leads() ? new Leadership(parts, runner, bypass, excuses, this::routersToPoll) : null;
    LOG.info("{} leads, at map version {}.", RaftMember.name(runner.leader()), map().version());
    confer(runner);
    if (leadership != null) {
      levels.beganToLead(map(), leadership::submitOwn);
    }
  }

  private CompletableFuture<List<Address>> routersToPoll() {
    return !map().laidOut() ? completedFuture(List.of()) : witnesses.all();
  }

  private @Nullable Leadership leadership() {
    return leads() ? leadership : null;
  }

  private void tick() {
    RaftRunner runner = membership.runner();
    if (runner != null) {
      follow(runner);
      excuses.settle(runner);
      parts.time().refresh(runner.map());
    }
    Leadership duties = leadership();
    if (duties != null) {
      duties.tick();
      levels.tick(map(), duties::submitOwn);
    }
  }

  /**
   * While the log is replayed its maps are old ones, and a node that has none must not get them.
   */
  private void applied(Operation operation, ClusterMap map, MapState.Result result) {
    precedence.applied(operation, map);
    parts.network().level().raise(map.featureLevel());
    if (!inTouch()) {
      return;
    }
    if (operation instanceof Operation.Batch(List<Command> commands)
        && commands.stream().anyMatch(Command.Merge.class::isInstance)) {
      excuses.mended();
    }
    parts.time().refresh(map);
    ClusterMap before = feed.map();
    if (result.delta() == null) {
      feed.replace(map);
    } else {
      feed.publish(map, result.delta());
    }
    Leadership duties = leadership();
    if (duties != null && result.delta() != null) {
      feed.pushToChangedGroups(result.delta());
      MapLog.describe(before, map);
      if (!map.laidOut()) {
        parts.loop().execute(duties::plan);
      }
    }
  }

  private void passOffer(Address server) {
    RaftRunner runner = membership.runner();
    if (runner != null && runner.leader() >= 0) {
      parts
          .network()
          .send(parts.cluster().coordinators().get(runner.leader()), new Offered(server));
    }
  }

  private void offered(Address from) {
    Leadership duties = leadership();
    if (duties != null) {
      duties.offered(from);
    }
  }

  private void heard(Address from, long version) {
    RaftRunner runner = membership.runner();
    Leadership duties = leadership();
    if (duties != null) {
      duties.heard(from, version);
    } else if (runner != null && runner.inTouch() && runner.map().lineage().equals(Lineage.LOST)) {
      passOffer(from); // The leader waits to hear from any server, and may miss them all.
    }
  }

  private CompletableFuture<CoordinatorCalls.Reply> submit(CoordinatorCalls.Submit request) {
    Leadership duties = leadership();
    if (duties != null && !duties.shares(request.history())) {
      return completedFuture(new CoordinatorCalls.NotLeader(-1)); // Its own side may have a leader.
    }
    if (request.commands().stream().anyMatch(Command.RegisterServer.class::isInstance)) {
      witnesses.serverRuns();
    }
    List<Command.Recover> restarts =
        request.commands().stream()
            .filter(Command.Recover.class::isInstance)
            .map(Command.Recover.class::cast)
            .toList();
    return duties == null || restarts.isEmpty()
        ? submitNow(request)
        : duties
            .routerPoll()
            .before(restarts)
            .thenComposeAsync(
                noted -> noted ? submitNow(request) : completedFuture(askTheLeader()),
                parts.loop());
  }

  private CompletableFuture<CoordinatorCalls.Reply> submitNow(CoordinatorCalls.Submit request) {
    Leadership duties = leadership();
    CoordinatorCalls.Ticket ticket = request.ticket();
    if (duties == null || (ticket != null && !ticket.isGoodAt(ticket()))) {
      return completedFuture(askTheLeader());
    }
    return precedence.admits(request.commands(), ticket)
        ? duties.submit(request.commands(), request.canWait())
        : duties.submit(List.of(Command.NOTHING), false).thenApply(Precedence::late);
  }

  private CoordinatorCalls.Ticket ticket() {
    return new CoordinatorCalls.Ticket(run, parts.loop().nowNanos());
  }

  private CoordinatorCalls.Reply offerTicket() {
    return leadership() != null ? ticket() : askTheLeader();
  }

  private CoordinatorCalls.Reply askTheLeader() {
    RaftRunner runner = membership.runner();
    return new CoordinatorCalls.NotLeader(runner == null ? -1 : runner.leader());
  }

  private CompletableFuture<Standing> excuse(CoordinatorCalls.Excuse request) {
    if (request.coordinator() < 0
        || request.coordinator() >= parts.cluster().coordinators().size()) {
      throw ApiException.badRequest("there is no " + RaftMember.name(request.coordinator()));
    }
    LOG.warn("An operator has declared {} lost.", RaftMember.name(request.coordinator()));
    excuses.add(request.coordinator(), membership.runner());
    return completedFuture(standing());
  }
}
