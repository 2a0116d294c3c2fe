package io.evenkeel.simulate;

import io.evenkeel.placement.Gate;
import io.evenkeel.placement.Loads;
import io.evenkeel.placement.Means;
import io.evenkeel.placement.News;
import io.evenkeel.placement.Rule;
import io.evenkeel.placement.Sketch;
import io.evenkeel.replication.Placer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/**
 * One server as the leader of its groups: it places their writes, and steps their {@link Moves}.
 */
final class Leader {
  /** How many random places a write tries before it gives up on finding a listing to change. */
  private static final int TRIES = 200;

  /** What every leader is told at the start of a tick. Between rounds there are no reports. */
  record Briefing(
      long nowNanos,
      Means means,
      int[] slotOfRank,
      int[][] reports,
      double settled,
      boolean anyFilling,
      Traffic traffic,
      boolean sketches) {}

  /** What the next census will hear from a run of leaders, as if they were one subtree. */
  static final class Notes {
    private final FrequentLongsSketch written = Sketch.open();
    private long changes;
    private long writes;

    News news() {
      return new News(changes, writes, Sketch.of(written), Sketch.EMPTY);
    }
  }

  /** One group's work in a tick. */
  record Duty(int group, Roster roster, int adds, int edits, int deletes) {}

  private enum Verb {
    ADD,
    EDIT,
    DELETE
  }

  /** A write in its group's queue. It picks its listing when it is first tried. */
  private static final class Write {
    final Verb verb;
    final Traffic traffic;
    final boolean special;
    final long sentNanos;
    int at = -1;

    Write(Verb verb, Briefing briefing, SplittableRandom random) {
      this.verb = verb;
      traffic = briefing.traffic();
      special = random.nextDouble() < traffic.share();
      sentNanos = briefing.nowNanos();
    }
  }

  final List<Duty> duties = new ArrayList<>();
  final Moves moves;
  long written;
  long waited;
  long longestWaitSeconds;

  private final World world;
  private final Method method;
  private final Rule rule;
  private final Loads loads;
  private final Gate gate;
  private final SplittableRandom random;
  private final Map<Integer, Deque<Write>> queues = new HashMap<>();
  private Notes notes = new Notes();

  Leader(World world, Method method, Rule rule, SplittableRandom random) {
    this.world = world;
    this.method = method;
    this.rule = rule;
    this.loads = new Loads(rule);
    this.gate = new Gate(loads);
    this.random = random;
    this.moves = new Moves(world, method, rule, loads, random);
  }

  /** Does the tick's duties. */
  void work(Briefing briefing, Notes shared) {
    notes = shared;
    if (briefing.reports().length > 0) {
      loads.steer(briefing.means());
      gate.settled(briefing.settled());
      gate.lead(duties.stream().map(duty -> duty.roster().members).toList(), briefing.anyFilling());
      Map<Integer, Long> counted = duties.stream().collect(Collectors.toMap(Duty::group, _ -> 0L));
      duties.stream()
          .flatMap(duty -> duty.roster().candidates.stream())
          .distinct()
          .forEach(
              server ->
                  gate.report(server, briefing.reports()[server], counted, briefing.nowNanos()));
      loads.censusTaken(); // The means are of the same instant as these reports.
      loads.steer(briefing.means());
    }
    for (Duty duty : duties) {
      int[] candidates = duty.roster().sortedCandidates();
      Shelf shelf = world.shelves().get(duty.group());
      Moves.Placing placing = ranks -> place(candidates, ranks, briefing);
      int moved = moves.step(duty.group(), duty.roster(), candidates, placing, briefing.nowNanos());
      notes.changes += 2L * moved;
      write(duty, shelf, candidates, briefing);
    }
    duties.clear();
  }

  /** A write that has to wait holds up its group's later ones, as in a bulk. */
  private void write(Duty duty, Shelf shelf, int[] candidates, Briefing briefing) {
    Deque<Write> queue = queues.computeIfAbsent(duty.group(), _ -> new ArrayDeque<>());
    for (Verb verb : Verb.values()) {
      Stream.generate(() -> new Write(verb, briefing, random))
          .limit(
              switch (verb) {
                case ADD -> duty.adds();
                case EDIT -> duty.edits();
                case DELETE -> duty.deletes();
              })
          .forEach(queue::add);
    }
    var attempt = new Attempt(duty.group(), shelf, candidates, briefing);
    while (!queue.isEmpty() && attempt.apply(queue.getFirst())) {
      Write done = queue.removeFirst();
      long seconds = Duration.ofNanos(briefing.nowNanos() - done.sentNanos).toSeconds();
      written++;
      waited += seconds > 0 ? 1 : 0;
      longestWaitSeconds = Math.max(longestWaitSeconds, seconds);
      notes.writes += done.verb == Verb.DELETE ? 0 : 1;
      notes.changes++;
    }
  }

  /** One group's writes in one tick. Each method returns false if the write has to wait. */
  private final class Attempt {
    private static final int[] NO_RANKS = {};

    private final int group;
    private final Shelf shelf;
    private final int[] candidates;
    private final Briefing briefing;

    Attempt(int group, Shelf shelf, int[] candidates, Briefing briefing) {
      this.group = group;
      this.shelf = shelf;
      this.candidates = candidates;
      this.briefing = briefing;
    }

    boolean apply(Write write) {
      if (write.verb == Verb.ADD) {
        return add(write.special ? write.traffic.kind() : Texts.PLAIN);
      }
      if (write.at < 0) {
        write.at = pick(shelf, write.verb == Verb.DELETE ? write.traffic.deletesOn() : _ -> true);
      }
      return write.at < 0
          || (write.verb == Verb.DELETE ? delete(write.at) : edit(write.at, write.special));
    }

    private boolean add(int kind) {
      int at = shelf.size();
      int[] ranks = world.texts().ranks(shelf.number(at), kind);
      int owner =
          rule.waits()
              ? admit(at, Gate.UNPLACED, 1, ranks, NO_RANKS)
              : place(candidates, ranks, briefing);
      if (owner == Placer.WAIT) {
        return false;
      }
      shelf.add(owner, kind);
      world.counts().add(owner, ranks, 1);
      sketch(ranks, briefing);
      return true;
    }

    /** An edit changes no word, unless it brings in the rising one. */
    private boolean edit(int at, boolean special) {
      boolean rises = special && shelf.kind(at) == Texts.PLAIN;
      if (rises) {
        int[] added = {Texts.RISING_WORD};
        if (rule.waits() && admit(at, shelf.owner(at), 0, added, NO_RANKS) == Placer.WAIT) {
          return false;
        }
        world.counts().add(shelf.owner(at), added, 1);
        sketch(added, briefing);
      }
      shelf.edit(at, rises ? Texts.RISING : shelf.kind(at));
      return true;
    }

    private boolean delete(int at) {
      int[] ranks = world.ranksOf(shelf, at);
      if (rule.waits() && admit(at, shelf.owner(at), -1, NO_RANKS, ranks) == Placer.WAIT) {
        return false;
      }
      world.counts().add(shelf.owner(at), ranks, -1);
      shelf.delete(at);
      return true;
    }

    private int admit(int at, int server, int listings, int[] gained, int[] lost) {
      var write =
          new Gate.Write(
              group,
              0,
              shelf.number(at),
              server,
              listings,
              Texts.hashesOf(gained),
              Texts.hashesOf(lost));
      return gate.admit(write, candidates, Gate.Patience.BULK, briefing.nowNanos());
    }
  }

  private int pick(Shelf shelf, IntPredicate onServer) {
    for (int i = 0; i < TRIES && shelf.size() > 0; i++) {
      int at = random.nextInt(shelf.size());
      if (shelf.owner(at) != Shelf.DELETED && onServer.test(shelf.owner(at))) {
        return at;
      }
    }
    return -1;
  }

  private int place(int[] candidates, int[] ranks, Briefing briefing) {
    if (method == Method.HASHING) {
      return Placer.BY_HASH.place(0, random.nextLong(), candidates, new long[0]);
    }
    int[] slots = new int[ranks.length];
    int size = 0;
    for (int rank : ranks) {
      int slot = rank < Texts.COUNTED ? briefing.slotOfRank()[rank] : -1;
      slots[size] = slot;
      size += slot >= 0 ? 1 : 0;
    }
    return loads.place(candidates, Arrays.copyOf(slots, size));
  }

  private void sketch(int[] ranks, Briefing briefing) {
    for (int i = 0; briefing.sketches() && i < ranks.length; i++) {
      if (ranks[i] >= Texts.COUNTED || briefing.slotOfRank()[ranks[i]] < 0) {
        notes.written.update(Texts.hashOf(ranks[i]));
      }
    }
  }
}
