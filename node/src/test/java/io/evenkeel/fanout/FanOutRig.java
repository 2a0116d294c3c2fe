package io.evenkeel.fanout;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.runtime.Address;
import io.evenkeel.search.PlanCost;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real fan-out over simulated servers whose every share holds one listing, named after it. */
final class FanOutRig {

  long indexId = 1;
  final SimWorld world;
  final ClusterMap map;
  final LocalCoordinator maps;
  final List<SimNode> servers = new ArrayList<>();

  /** By group, what its covers' answers are held for. */
  final Map<Integer, CompletableFuture<Boolean>> clearances = new HashMap<>();

  /** By server, the reading of its standby bases, without which it cannot cover. */
  final Map<Integer, CompletableFuture<?>> pagingIn = new HashMap<>();

  final Map<Integer, ShareGuard> guards = new HashMap<>();
  final Set<Integer> laggingServers = new HashSet<>();
  final Map<Integer, CompletableFuture<Boolean>> confirmations = new HashMap<>();
  final Map<Integer, Duration> searchTimes = new HashMap<>();
  final SimNode router;

  /** The routers on the roster. {@link #router} is not among them, so it has no duty. */
  final List<SimNode> relays = new ArrayList<>();

  final Topology topology;
  int covers;

  /** The true time before which the answers to the requests that come now may not be shown. */
  long dueNanos;

  CoverCost coverCost = CoverCost.USUAL;

  /** What every server answers as its aggregations. */
  List<AggPartial> results = List.of();

  /** The covers that did not join a request for the server's own shares. */
  int secondPasses;

  /** By what part the routers' shared clock runs fast. Their timers then fire late by it. */
  double clockGain;

  /** The part of the servers' machines that is idle. */
  double idle = 1;

  /** Each share with each server that has searched it. */
  final Set<Cover> asked = new HashSet<>();

  int viewsOpened;
  int plansRun;
  int framesQueued;
  private final Map<Integer, Long> busyUntilNanos = new HashMap<>();
  final FanOut cheap;
  private final FanOut costly;

  FanOutRig(long seed, int count, int otherRouters) {
    this(seed, FirstAssignment.example(count, 4 * count, 3, seed), otherRouters);
  }

  FanOutRig(long seed, ClusterMap map, int otherRouters) {
    world = new SimWorld(seed);
    this.map = map;
    maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      int id = server.id();
      SimNode node = world.boot(server.address());
      servers.add(node);
      Executor searching = task -> node.schedule(timeToSearch(id), task);
      var guard =
          new ShareGuard() {
            @Override
            public boolean canAnswer(int group, long index, long version) {
              return map.group(group).members().contains(id)
                  && guards.getOrDefault(id, (_, _, _) -> true).canAnswer(group, index, version);
            }

            @Override
            public boolean needsOnlyTime(int group, long index, ClusterMap asOf) {
              return laggingServers.contains(id);
            }

            @Override
            public Pass pass(long index, ClusterMap asOf) {
              long due = dueNanos;
              return new Pass() {
                @Override
                public long earlyNanos() {
                  return Math.max(0, due - world.nowNanos());
                }

                @Override
                public CompletableFuture<Boolean> confirm(int group, int owner) {
                  return confirmations.getOrDefault(id, YES);
                }

                @Override
                public CompletableFuture<Boolean> clear(int group, int owner, Cut shown) {
                  return owner == id ? YES : clearances.getOrDefault(group, YES);
                }
              };
            }
          };
      ShareServer.serve(
          id,
          node,
          node.calls(),
          maps,
          (_, _, shares, _) -> open(id, shares),
          guard,
          new ShareServer.Threads(searching, searching, 1, () -> idle));
    }
    IntStream.range(0, otherRouters).forEach(i -> relays.add(world.boot(new Address("relay", i))));
    var roster =
        new RouterRoster.Routers(relays.stream().map(SimNode::self).collect(toSet()), Set.of());
    topology =
        relays.isEmpty()
            ? Topology.DIRECT
            : new Topology(
                () -> roster,
                () -> world.nowNanos() + (long) (clockGain * world.nowNanos()),
                Math.max(3, servers.size() / 9));
    relays.forEach(node -> Relay.serve(node, node, node.calls(), maps, topology));

    router = world.boot(new Address("router", 1));
    Relay.serve(router, router, router.calls(), maps, topology);
    cheap = new FanOut(router, router.calls(), maps, Lane.CHEAP, topology);
    costly = new FanOut(router, router.calls(), maps, Lane.COSTLY, topology);
  }

  /** The router that {@link #router} asks first: its root if there are any. */
  SimNode firstAsked() {
    return onDuty(topology.belowRouter(router.self(), servers.size()).getFirst());
  }

  /** New fan-outs for the clients of each router on the roster. */
  List<FanOut> askers() {
    return relays.stream()
        .map(node -> new FanOut(node, node.calls(), maps, Lane.CHEAP, topology))
        .toList();
  }

  SimNode relayOf(int range) {
    return onDuty(topology.belowRoot(servers.size()).get(range));
  }

  private SimNode onDuty(Duty duty) {
    return relays.get(duty.routers().getFirst().port());
  }

  /** Makes the server work through its frames one at a time. */
  void queueFrames(int server, Duration each) {
    searchTimes.put(server, each);
    busyUntilNanos.putIfAbsent(server, world.nowNanos());
  }

  private Duration timeToSearch(int server) {
    Duration each = searchTimes.getOrDefault(server, Duration.ofMillis(1));
    Long busyUntil = busyUntilNanos.get(server);
    if (busyUntil == null) {
      return each;
    }
    Duration time = each.plusNanos(Math.max(0, busyUntil - world.nowNanos()));
    busyUntilNanos.put(server, world.nowNanos() + time.toNanos());
    framesQueued++;
    return time;
  }

  int shares() {
    return map.groups().stream().mapToInt(group -> group.owners().size()).sum();
  }

  CompletableFuture<Answer> begin(int topN) {
    return begin(Job.inFull(Plan.of(Node.ALL, topN)));
  }

  CompletableFuture<Answer> begin(Job job) {
    FanOut fanOut = PlanCost.isCostly(job.plan()) ? costly : cheap;
    return fanOut.search(
        job, indexId, map, Scope.ALL, router.nowNanos() + FanOut.LONGEST_WAIT.toNanos());
  }

  /** Searches for every listing, and fails if that takes longer than the limit. */
  Answer search(Duration limit) {
    return search(shares(), limit);
  }

  Answer search(int topN, Duration limit) {
    var answer = begin(topN);
    assertThat(world.runUntil(answer::isDone, limit))
        .as("answered in time, seed " + world.seed())
        .isTrue();
    return answer.join();
  }

  /** Each share is counted and shown once, unless its owner is named. */
  void assertExactlyOnce(Answer answer) {
    List<String> ids = answer.partial().hits().stream().map(Hit::id).toList();
    var seed = "seed " + world.seed();
    assertThat(ids).as(seed).doesNotHaveDuplicates().hasSize((int) answer.partial().total());
    var present = new HashSet<>(ids);
    map.groups()
        .forEach(
            group ->
                assertThat(group.owners())
                    .as(seed)
                    .allMatch(
                        owner ->
                            present.contains(group.id() + "/" + owner)
                                || answer.coverage().missing().contains(owner)));
  }

  void assertComplete(Answer answer) {
    assertThat(answer.coverage().missing()).as("seed " + world.seed()).isEmpty();
    assertExactlyOnce(answer);
  }

  private ShareIndex.Snapshot open(int self, List<Share> shares) {
    viewsOpened++;
    shares.forEach(share -> asked.add(new Cover(share, self)));
    covers += shares.stream().allMatch(share -> share.owner() == self) ? 0 : 1;
    secondPasses += shares.stream().anyMatch(share -> share.owner() == self) ? 0 : 1;
    return new ShareIndex.Snapshot() {
      @Override
      public List<Integer> refused() {
        return List.of();
      }

      @Override
      public @Nullable CompletableFuture<?> pageIn() {
        CompletableFuture<?> reading = pagingIn.get(self);
        return shares.stream().allMatch(share -> share.owner() == self) ? null : reading;
      }

      @Override
      public Set<Integer> pagedOutOwners() {
        return shares.stream().map(Share::owner).filter(owner -> owner != self).collect(toSet());
      }

      @Override
      public CoverCost coverCost() {
        return coverCost;
      }

      @Override
      public void search(Plan plan, AnswerWriter answer) {
        assertThat(pageIn()).as("what the search thread would wait for").isNull();
        plansRun++;
        List<Hit> hits =
            shares.stream()
                .map(share -> hit(share.group(), share.owner()))
                .sorted(Hit.order(plan))
                .limit(plan.topN())
                .toList();
        answer.write(new Partial(shares.size(), hits, results));
      }

      @Override
      public void close() {}
    };
  }

  /** The lower the owner, the higher the score: the best hits crowd on a few servers. */
  private static Hit hit(int group, int owner) {
    return new Hit(group + "/" + owner, group, 1, 1, owner, -owner, List.of());
  }
}
