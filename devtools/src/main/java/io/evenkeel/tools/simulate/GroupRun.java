package io.evenkeel.tools.simulate;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.moves.Movable;
import io.evenkeel.placement.moves.Planner;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * One group during a run: the writes that wait for its leader, and the writes and moves that its
 * leader has decided and that the servers' counts do not show yet.
 */
final class GroupRun implements Planner.Stock<GroupRun.Entry> {
  /** As on real servers, a listing stays where it is for some seconds after a move. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(6).toNanos();

  /** The most listings that are looked at for one batch, as on a server that has them in memory. */
  private static final int LOOKS = 1_000;

  /** A listing on the shelf, as the planner sees it. */
  record Entry(int at, int owner, long[] words) implements Movable {}

  private record Effect(int server, int[] ranks, int amount, long generation) {}

  final int id;
  final ModelListings shelf;
  final Deque<QueuedWrite> waiting = new ArrayDeque<>();
  long wroteAtNanos;
  long moved;
  long movedAgain;
  long analysed;

  private final World world;
  private final List<Effect> inFlight = new ArrayList<>();
  private final Servers servers;
  private final List<Runnable> onLanding = new ArrayList<>();
  private final IntIntHashMap leavingFrom = new IntIntHashMap();

  /** The owners of the listings whose moves have not passed. */
  private final IntObjectHashMap<Owner> passing = new IntObjectHashMap<>();

  /** When each generation after the one that has passed was published. */
  private final Deque<Long> publishedAtNanos = new ArrayDeque<>();

  private final List<Runnable> toTell = new ArrayList<>();
  private final IntLongHashMap movedAtNanos = new IntLongHashMap();
  private long logged;
  private long landed;
  private long generation;
  private long publishAtNanos;
  private long nowNanos;
  private int cursor;

  GroupRun(World world, Servers servers, int id) {
    this.servers = servers;
    this.world = world;
    this.id = id;
    shelf = world.shelves().get(id);
  }

  /** What reports include by now. */
  Report.Progress included() {
    return new Report.Progress(landed, generation);
  }

  long nextGeneration() {
    return generation + 1;
  }

  long nextPosition() {
    return logged + 1;
  }

  /** The newest generation that was published by then, which has passed from now on. */
  long pass(long nanos) {
    while (!publishedAtNanos.isEmpty() && publishedAtNanos.getFirst() <= nanos) {
      publishedAtNanos.removeFirst();
    }
    passing.removeAll((_, owner) -> hasPassed(owner.generation()));
    return generation - publishedAtNanos.size();
  }

  boolean hasPassed(long moveGeneration) {
    return moveGeneration <= generation - publishedAtNanos.size();
  }

  Owner ownerOf(int at) {
    return passing.containsKey(at) ? passing.get(at) : Owner.of(shelf.owner(at));
  }

  /** Runs the task when what has been logged so far reaches the counts. */
  void onLanding(Runnable task) {
    onLanding.add(task);
  }

  /** Tells the ledgers of what has landed. Groups must take turns at this. */
  void tellLedgers() {
    toTell.forEach(Runnable::run);
    toTell.clear();
  }

  boolean isMoving() {
    return !leavingFrom.isEmpty();
  }

  /** The server on which searches see the listing now. */
  int serverOf(int at) {
    return leavingFrom.getOrDefault(at, shelf.owner(at));
  }

  /** {@code movedIn} is the generation of the listing's last move. */
  void log(int server, int[] ranks, int amount, long movedIn) {
    logged++;
    inFlight.add(new Effect(server, ranks, amount, movedIn));
  }

  void landWrites() {
    for (Effect effect : inFlight) {
      world.counts().add(effect.server, effect.ranks, effect.amount);
      toTell.add(
          () -> servers.written(effect.server, effect.ranks, effect.amount, id, effect.generation));
    }
    inFlight.clear();
    landed = logged;
    toTell.addAll(onLanding);
    onLanding.clear();
  }

  void startMoves(List<Planner.Planned<Entry>> batch, long visibleAtNanos) {
    for (var move : batch) {
      int at = move.listing().at();
      leavingFrom.put(at, shelf.owner(at));
      passing.put(at, ownerOf(at).movedTo(move.target(), generation + 1));
      movedAtNanos.put(at, visibleAtNanos);
      movedAgain += shelf.move(at, move.target()) ? 1 : 0;
    }
    moved += batch.size();
    publishAtNanos = visibleAtNanos;
  }

  /** Publishes the batch of moves if its time has come. */
  void advanceTo(long nanos) {
    nowNanos = nanos;
    if (isMoving() && nanos >= publishAtNanos) {
      landWrites();
      for (var move : leavingFrom) {
        if (shelf.owner(move.key) != ModelListings.DELETED) {
          int[] ranks = world.ranksOf(shelf, move.key);
          world.counts().add(move.value, ranks, -1);
          world.counts().add(shelf.owner(move.key), ranks, 1);
          Claim arrival = Claim.gaining(Texts.hashesOf(ranks));
          tellOfMove(shelf.owner(move.key), arrival);
          tellOfMove(move.value, Claim.losing(arrival.gained()));
        }
      }
      leavingFrom.release();
      movedAtNanos.removeAll((_, then) -> nanos - then >= SETTLING_NANOS);
      generation++;
      publishedAtNanos.add(publishAtNanos);
    }
  }

  private void tellOfMove(int server, Claim counted) {
    long next = nextGeneration();
    toTell.add(() -> servers.moved(server, counted, id, next));
  }

  @Override
  public void offer(IntPredicate wantedFrom, Predicate<Entry> visitor) {
    for (int read = 0, looks = 0; read < shelf.size() && looks < LOOKS; read++) {
      int at = cursor++ % shelf.size();
      cursor %= shelf.size();
      int owner = shelf.owner(at);
      if (owner != ModelListings.DELETED && wantedFrom.test(owner) && isSettled(at)) {
        looks++;
        analysed++;
        if (!visitor.test(new Entry(at, owner, Texts.hashesOf(world.ranksOf(shelf, at))))) {
          return;
        }
      }
    }
  }

  private boolean isSettled(int at) {
    return nowNanos - movedAtNanos.getOrDefault(at, -SETTLING_NANOS) >= SETTLING_NANOS;
  }
}
