package io.evenkeel.placement;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.OwnGroups;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Placer;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's part in placement. Replication takes it as its placer and as a listener, and is then
 * handed to {@link #moveWith}. Thread-safe. Close it before the record store.
 */
public final class PlacementService implements Placer, ChangeListener, AutoCloseable {
  /** The parts of a server that placement works with. */
  public record Host(
      int server,
      MapSource maps,
      CoordinatorClient coordinators,
      Network network,
      Tree tree,
      RecordReader records) {}

  private static final Rule RULE = Naive.ENABLED ? Naive.RULE : Rule.DEFAULT;

  private final Host host;
  private final boolean steers;
  private final Loop counting;
  private final Loop planning;
  private final List<ThreadLoop> threads = new ArrayList<>();
  private final Loads loads = new Loads(RULE);
  private final Gate gate = new Gate(loads);
  private final Floor floor = new Floor();
  private final Naive naive = new Naive();
  private final ShareCounter counter;
  private final Neighbours neighbours;
  private final OwnGroups ownGroups;
  private volatile @Nullable MoveDriver driver;
  private volatile Neighbourhood neighbourhood = Neighbourhood.OUT_OF_SYNC;
  private @Nullable IndexInfo lastIndex;

  private PlacementService(ClusterConfig cluster, Host host, Loop counting, Loop planning) {
    this.host = host;
    ownGroups = new OwnGroups(host.server());
    this.steers = cluster.placement() == ClusterConfig.Placement.TWO_CHOICE;
    this.counting = counting;
    this.planning = planning;
    counter = new ShareCounter(host.server(), counting, host.maps(), host.records(), loads::words);
    neighbours = new Neighbours(host.server(), counting, host.network(), loads, gate, counter);
  }

  /** Starts on two threads of its own: one counts words, and one plans moves. */
  public static PlacementService start(ClusterConfig cluster, Host host) {
    var counting = new ThreadLoop("word-counts");
    var planning = new ThreadLoop("move-plans");
    PlacementService service = start(cluster, host, counting, planning);
    service.threads.addAll(List.of(planning, counting));
    return service;
  }

  /** Starts on the caller's loops, which may be one and the same. */
  public static PlacementService start(
      ClusterConfig cluster, Host host, Loop counting, Loop planning) {
    var service = new PlacementService(cluster, host, counting, planning);
    service.begin();
    return service;
  }

  private void begin() {
    new Answers(
            host.server(),
            counting,
            host.maps(),
            loads,
            floor,
            counter,
            this::moved,
            neighbours::listChanged)
        .registerWith(host.tree());
    new CensusTaker(counting, host, loads, floor).start();
    if (steers) {
      neighbours.start();
      counting.every(Duration.ofSeconds(1), () -> gate.settled(floor.settled(counting.nowNanos())));
    }
    host.maps().subscribe(counting, this::mapChanged);
  }

  /** Starts to plan moves for the groups that this server leads. */
  public void moveWith(Mover mover) {
    Placer replacer =
        Naive.ENABLED ? (_, _, candidates, _) -> Naive.wholeShare(host.server(), candidates) : this;
    var tools =
        new LedGroup.Tools(planning, host.records(), mover, replacer, steers && RULE.levels());
    var started = new MoveDriver(host.maps(), loads, gate, tools);
    driver = started;
    counting.execute(() -> mapChanged(host.maps().current()));
    started.start();
  }

  @Override
  public int place(int group, long idHash, int[] candidates, long[] words) {
    if (!steers) {
      return BY_HASH.place(group, idHash, candidates, words);
    }
    synchronized (loads) {
      SteeredWords list = loads.words();
      return loads.place(
          candidates, list.slotsOf(Naive.ENABLED ? naive.fixedWords(list, words) : words));
    }
  }

  @Override
  public int admit(Write write) {
    IndexInfo index = host.maps().current().index();
    Listing before = write.before();
    boolean known =
        index != null
            && index.id() == write.op().indexId()
            && (before == null || before.mappingVersion() <= index.mappingVersion());
    if (!steers || !RULE.waits() || index == null || !known || changesNoWord(write)) {
      return Placer.super.admit(write);
    }
    int listings =
        (write.op().source() == null ? 0 : 1) - (before == null || before.deleted() ? 0 : 1);
    var change =
        Gate.Write.of(
            write,
            before == null ? Gate.UNPLACED : before.owner().server(),
            listings,
            before == null
                ? new long[0]
                : StoredListing.wordsOf(before, Schema.parse(index.definition())),
            write.op().words());
    Gate.Patience patience = neighbourhood.patience(write.bulk());
    int server = gate.admit(change, write.candidates(), patience, counting.nowNanos());
    if (server == WAIT) {
      neighbours.hurry();
    }
    return server;
  }

  private static boolean changesNoWord(Write write) {
    Listing before = write.before();
    return before != null
        && before.mappingVersion() == write.op().mappingVersion()
        && Arrays.equals(before.source(), write.op().source());
  }

  @Override
  public void applied(int group, long position, List<Change> changes) {
    MoveDriver moves = driver;
    if (moves != null) {
      moves.applied(group, changes);
    }
    List<Change> served = changes.stream().filter(counter::concerns).toList();
    if (!served.isEmpty()) {
      counting.execute(
          () -> {
            counter.apply(group, position, served);
            neighbours.countsChanged();
          });
    }
  }

  @Override
  public void reset(int group) {
    MoveDriver moves = driver;
    if (moves != null) {
      moves.reset(group);
    }
    counting.execute(() -> counter.recount(group));
  }

  private void mapChanged(ClusterMap map) {
    followIndex(map.index());
    counter.mapChanged(map);
    List<Group> own = ownGroups.in(map);
    neighbourhood = Neighbourhood.of(map, own);
    neighbours.mapChanged(map, steers ? own : List.of());
    MoveDriver moves = driver;
    if (moves != null) {
      moves.lead(own.stream().filter(g -> g.leader() == host.server()).map(Group::id).toList());
    }
  }

  private void followIndex(@Nullable IndexInfo next) {
    IndexInfo last = lastIndex;
    lastIndex = next;
    if (last != null && (next == null || next.id() != last.id())) {
      floor.restart();
      gate.settled(0);
    }
  }

  private long moved() {
    MoveDriver moves = driver;
    return moves == null ? 0 : moves.moved();
  }

  @Override
  public void close() {
    counting.execute(counter::close);
    threads.forEach(ThreadLoop::close);
  }
}
