package io.evenkeel.placement.moves;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.OwnGroups;
import io.evenkeel.map.Publications;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.counts.WordFinder;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.gate.Tickets.Ticket;
import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.placement.moves.Planner.Planned;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Placer;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has each group that this server leads plan its moves, whenever a report or a map may have given
 * it cause. It also learns the words of stored listings. Methods are for its loop unless they say
 * otherwise.
 */
public final class MoveDriver {

  /** How often groups look again while they have anything left to do. */
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A change that an epoch left in flight has been reported by then, or never will be. */
  private static final Duration LANDING = Duration.ofSeconds(2);

  private static final long KNOWN_BYTES = HeapShare.KNOWN_WORDS.mostBytes();

  /**
   * What all the groups of one server share.
   *
   * @param analysts the threads that learn the words of stored listings
   * @param background the same, for moves that can wait
   * @param stuck hears of the words for which a leaving server's listings find no room
   * @param steers false under hash placement, where only a leaving server's listings move
   */
  public record Tools(
      Loop loop,
      Executor analysts,
      Executor background,
      RecordReader records,
      WordFinder finder,
      Loads loads,
      Tickets tickets,
      Consumer<Set<Long>> stuck,
      boolean steers) {}

  /** A move, and the room that it claims for that version of its listing. */
  private record Asked(
      Known listing,
      int target,
      boolean mustLeave,
      Ticket ticket,
      Move.@Nullable Analysed analysed) {
    Move move() {
      long seqNo = mustLeave && ticket.claims().isEmpty() ? Move.ANY_VERSION : listing.seqNo();
      return new Move(listing.id().indexId(), listing.id().id(), seqNo, target, analysed);
    }
  }

  private final MapSource maps;
  private final Tools tools;
  private final Map<Integer, LedGroup> led = new ConcurrentHashMap<>();
  private final Map<Integer, Long> epochs = new HashMap<>();
  private final Set<Integer> moving = new HashSet<>();

  /** Writes do not wait behind the listings that a search for moves has asked for. */
  private final IndexQueues forWrites;

  private final Reading forMoves;

  /** The indexes of which a caller's thread is learning a listing. */
  private final Set<Long> learningHere = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Mover mover;
  private List<IndexInfo> indexes = List.of();
  private @Nullable OwnGroups ownGroups;
  private boolean rebuilding;
  private boolean queued;
  private boolean timed;

  public MoveDriver(MapSource maps, Tools tools) {
    this.maps = maps;
    this.tools = tools;
    forWrites = new IndexQueues(tools.analysts());
    forMoves = new Reading(tools, this::planSoon);
  }

  /** Starts to move listings. Any thread may call it. */
  public void moveWith(Mover started) {
    mover = started;
    tools.loop().execute(this::planSoon);
  }

  /** Takes the groups that this server leads. */
  public void lead(List<Group> groups) {
    Map<Integer, Long> before = Map.copyOf(epochs);
    epochs.clear();
    groups.forEach(group -> epochs.put(group.id(), group.epoch()));
    // A new epoch may have dropped logged writes, or the member that was to report them.
    before.forEach(
        (group, epoch) -> {
          if (!epoch.equals(epochs.get(group))) {
            tools.loop().schedule(LANDING, tools.loads().abandoning(group));
            hurry();
          }
          // Another server may have led in between, and the versions known here may be lost.
          if (epochs.getOrDefault(group, epoch) > epoch + 1) {
            reset(group);
          }
        });
    ClusterMap map = maps.current();
    rebuilding = !groups.isEmpty() && hasLostShare(groups.getFirst().leader(), map);
    led.keySet().retainAll(epochs.keySet());
    if (!indexes.equals(map.indexes())) {
      // A new edition of an index gives its listings other words.
      boolean reanalysed =
          indexes.stream()
              .anyMatch(
                  index ->
                      CountedEdition.differ(
                          index, Objects.requireNonNullElse(map.index(index.id()), index)));
      indexes = map.indexes();
      if (reanalysed) {
        led.clear();
      }
      led.values().forEach(group -> group.known.forgetDeleted(map));
    }
    shareKnownBytes();
    planSoon();
  }

  private boolean hasLostShare(int self, ClusterMap map) {
    if (ownGroups == null) {
      ownGroups = new OwnGroups(self);
    }
    return ownGroups.in(map).stream().anyMatch(group -> LedGroup.hasLostShare(map, group));
  }

  /** The known listings of a group that this server leads. Any thread may ask. */
  public KnownListings known(int group) {
    return groupOf(group).known;
  }

  /** Whether a write over this listing must wait until its move is logged. Any thread may ask. */
  public boolean holds(int group, Listing logged) {
    return groupOf(group).holds.has(logged);
  }

  /** Notes that an edit of this listing waits for room. Any thread may call it. */
  public void editWaits(int group, Listing logged, WordChange change, Placer.Waiter waiter) {
    groupOf(group)
        .edits
        .add(new WaitingEdits.Edit(logged.fullId(), logged.seqNo(), change, waiter));
  }

  /**
   * Learns the words of a listing, and of the stored ones with the ids that follow it in a request.
   * Any thread may ask.
   */
  public CompletableFuture<?> learn(
      int group, IndexInfo index, Listing first, List<String> following) {
    return forWrites.take(
        index.id(),
        () -> {
          LedGroup ledGroup = groupOf(group);
          boolean small = ledGroup.learn(first, index).bytes() < ledGroup.known.room();
          return ledGroup.learn(small ? following : List.of(), index);
        });
  }

  /**
   * Learns the words of one listing on the caller's thread, which may be any. It does nothing while
   * another is busy with that index, so that slow listings cannot take them all.
   */
  public void learnHere(int group, Listing listing) {
    IndexInfo index = maps.current().index(listing.indexId());
    if (index != null
        && listing.mappingVersion() <= index.mappingVersion()
        && learningHere.add(index.id())) {
      try {
        groupOf(group).learn(listing, index);
      } finally {
        learningHere.remove(index.id());
      }
    }
  }

  /** Any thread may call it. */
  public void applied(int group, List<Change> changes) {
    LedGroup ledGroup = led.get(group);
    if (ledGroup != null) {
      ledGroup.follow(changes);
    }
  }

  /** Forgets what is known of a group whose stored listings were replaced. Any thread may call. */
  public void reset(int group) {
    led.remove(group);
  }

  /** How many listings the groups led here have moved. Any thread may ask. */
  public long moved() {
    Mover started = mover;
    return started == null ? 0 : led.keySet().stream().mapToLong(started::moved).sum();
  }

  /** Ends the groups' rests, because writes are waiting or a member has come back. */
  public void hurry() {
    led.values().forEach(group -> group.planner.hurry());
  }

  /** Plans after the tasks that are already waiting, so that their reports are seen together. */
  public void planSoon() {
    if (!queued) {
      queued = true;
      tools.loop().execute(this::plan);
    }
  }

  private LedGroup groupOf(int group) {
    LedGroup found = led.get(group);
    if (found == null) {
      found = led.computeIfAbsent(group, _ -> new LedGroup(group, tools, KNOWN_BYTES, forMoves));
      shareKnownBytes();
    }
    return found;
  }

  private void shareKnownBytes() {
    long each = KNOWN_BYTES / Math.max(1, led.size());
    led.values().forEach(group -> group.known.limitTo(each));
  }

  /** Has each group that is not moving listings look for some to move. */
  public void plan() {
    queued = false;
    ClusterMap map = maps.current();

    Mover started = mover;
    if (map.indexes().isEmpty() || started == null) {
      return;
    }
    boolean unfinished = false;
    for (int id : epochs.keySet()) {
      LedGroup group = groupOf(id);
      if (!moving.contains(id)) {
        plan(map, id, group, started);
      }
      unfinished |= !group.planner.isContent() || !map.group(id).leavingOwners().isEmpty();
    }
    if (unfinished && !timed) {
      timed = true;
      tools
          .loop()
          .schedule(
              PERIOD,
              () -> {
                timed = false;
                planSoon();
              });
    }
  }

  private void plan(ClusterMap map, int id, LedGroup group, Mover started) {
    int[] candidates = started.candidates(id);
    List<Planned<Known>> moves =
        candidates.length == 0
            ? List.of()
            : group.plan(
                map, candidates, started.settledGeneration(id), started.headroom(id), rebuilding);
    if (!moves.isEmpty()) {
      moving.add(id);
      carryOut(moves, map, id, group, started);
    }
  }

  /** Claims the room for a batch, and logs the moves that get it. */
  private void carryOut(
      List<Planned<Known>> moves, ClusterMap map, int id, LedGroup group, Mover started) {
    List<Integer> leaving = map.group(id).leavingOwners();
    group.holds.only(
        moves.stream().map(Planned::listing).filter(it -> leaving.contains(it.owner())).toList());
    List<Asked> asked = moves.stream().map(move -> ask(move, map, id, group)).toList();
    List<Ticket> tickets = asked.stream().map(Asked::ticket).toList();
    var _ =
        tools
            .tickets()
            .ask(tickets)
            .thenCompose(
                answers -> {
                  List<Asked> granted =
                      asked.stream().filter(each -> answers.granted(each.ticket)).toList();
                  group.holds.only(
                      granted.stream().filter(Asked::mustLeave).map(Asked::listing).toList());
                  if (granted.isEmpty() && !leaving.isEmpty()) {
                    tickets.forEach(ticket -> tools.stuck().accept(answers.obstacles(ticket)));
                  }
                  return started.move(id, granted.stream().map(Asked::move).toList());
                })
            .thenAcceptAsync(
                count -> {
                  group.holds.only(List.of());
                  moved(id, tickets, count);
                  if (count > 0
                      && group.edits.hasAny(moves.stream().map(each -> each.listing().id()))) {
                    // Until the move has passed, an edit needs room on the old server too.
                    Duration passed =
                        Publications.namedWithin(map.servers().size()).multipliedBy(2);
                    tools.loop().schedule(passed, group.edits::wake);
                  }
                },
                tools.loop());
  }

  /**
   * A move needs room only on its target, because it changes no mean. A filling server is asked
   * even while writes claim nothing: all its leaders pour listings into it at once, and one that
   * has just moved cannot move back for some seconds. Only a leaving server's listings must go
   * regardless. Under hash placement no server answers claims.
   */
  private Asked ask(Planned<Known> move, ClusterMap map, int group, LedGroup ledGroup) {
    Known planned = move.listing();
    boolean mustLeave = map.group(group).leavingOwners().contains(planned.owner());
    // Its writes are held by now, so the latest version stays the latest.
    Known latest = mustLeave ? ledGroup.known.from(planned.id(), planned.seqNo()) : null;
    Known listing = latest == null ? planned : latest.on(planned.placed());
    boolean claims =
        tools.steers()
            && (tools.loads().binds(move.target())
                || (map.server(move.target()).filling() && !mustLeave));
    Ticket ticket =
        tools
            .tickets()
            .issue(
                new Subject(
                    listing.id().indexId(), Hashes.of(listing.id().id()), listing.seqNo(), true),
                claims ? Map.of(move.target(), Claim.gaining(listing.words())) : Map.of());
    return new Asked(
        listing, move.target(), mustLeave, ticket, ledGroup.analyses.take(listing.id()));
  }

  private void moved(int group, List<Ticket> asked, int count) {
    moving.remove(group);
    if (count < asked.size()) {
      tools.tickets().cancel(asked);
    }
    if (count == 0) {
      tools.loads().abandonMoves(group);
      LedGroup still = led.get(group);
      if (still != null) {
        still.planner.refused(tools.loop().nowNanos());
      }
    } else {
      planSoon();
    }
  }
}
