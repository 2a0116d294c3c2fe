package io.evenkeel.simulate;

import io.evenkeel.placement.GroupMover;
import io.evenkeel.placement.Loads;
import io.evenkeel.placement.Means;
import io.evenkeel.placement.Movable;
import io.evenkeel.placement.News;
import io.evenkeel.placement.Rule;
import io.evenkeel.placement.Sketch;
import io.evenkeel.replication.Placer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.jspecify.annotations.Nullable;

/** One server as the leader of its groups: it places their writes and plans their moves. */
final class Leader {
  /** How many random places a write tries before it gives up on finding a listing to change. */
  private static final int TRIES = 200;

  /** What every leader is told at the start of a tick. */
  record Briefing(
      long nowNanos,
      Means means,
      int[] slotOfRank,
      int[][] reports,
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

  final List<Duty> duties = new ArrayList<>();
  long moved;
  long movedAgain;
  long analysed;

  private final World world;
  private final Method method;
  private final Rule rule;
  private final Loads loads;
  private final SplittableRandom random;
  private final Map<Integer, Plans> plans = new HashMap<>();
  private Notes notes = new Notes();

  Leader(World world, Method method, Rule rule, SplittableRandom random) {
    this.world = world;
    this.method = method;
    this.rule = rule;
    this.loads = new Loads(rule);
    this.random = random;
  }

  /** Does the tick's duties. */
  void work(Briefing briefing, Notes shared) {
    notes = shared;
    if (method != Method.HASHING) {
      loads.steer(briefing.means());
      duties.stream()
          .flatMap(duty -> duty.roster().candidates.stream())
          .distinct()
          .forEach(server -> loads.report(server, briefing.reports()[server]));
      loads.censusTaken(); // The means are of the same instant as these reports.
      loads.steer(briefing.means());
    }
    for (Duty duty : duties) {
      int[] candidates = duty.roster().sortedCandidates();
      Shelf shelf = world.shelves().get(duty.group());
      plans
          .computeIfAbsent(duty.group(), _ -> new Plans(shelf, briefing.nowNanos()))
          .step(duty.roster(), candidates, briefing);
      write(duty, shelf, candidates, briefing);
    }
    duties.clear();
  }

  private void write(Duty duty, Shelf shelf, int[] candidates, Briefing briefing) {
    Traffic traffic = briefing.traffic();
    for (int i = 0; i < duty.adds(); i++) {
      int kind = random.nextDouble() < traffic.share() ? traffic.kind() : Texts.PLAIN;
      int[] ranks = world.texts().ranks(shelf.number(shelf.size()), kind);
      int owner = place(candidates, ranks, briefing);
      shelf.add(owner, kind);
      world.counts().add(owner, ranks, 1);
      sketch(ranks, briefing);
    }
    for (int i = 0; i < duty.edits(); i++) {
      edit(shelf, pick(shelf, _ -> true), briefing);
    }
    for (int i = 0; i < duty.deletes(); i++) {
      int at = pick(shelf, traffic.deletesOn());
      if (at >= 0) {
        world.counts().add(shelf.owner(at), world.ranksOf(shelf, at), -1);
        shelf.delete(at);
      }
    }
    notes.writes += duty.adds() + duty.edits();
    notes.changes += duty.adds() + duty.edits() + duty.deletes();
  }

  /** An edit changes no word, unless it brings in the rising one. */
  private void edit(Shelf shelf, int at, Briefing briefing) {
    if (at < 0) {
      return;
    }
    boolean rises =
        shelf.kind(at) == Texts.PLAIN && random.nextDouble() < briefing.traffic().share();
    shelf.edit(at, rises ? Texts.RISING : shelf.kind(at));
    if (rises) {
      int[] added = {Texts.RISING_WORD};
      world.counts().add(shelf.owner(at), added, 1);
      sketch(added, briefing);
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

  /** A listing on a shelf, as the planner sees it. */
  private final class Entry implements Movable {
    final Shelf shelf;
    final int at;

    Entry(Shelf shelf, int at) {
      this.shelf = shelf;
      this.at = at;
    }

    @Override
    public int owner() {
      return shelf.owner(at) == Shelf.DELETED ? STAYS : shelf.owner(at);
    }

    @Override
    public long idHash() {
      return at;
    }

    @Override
    public long[] words() {
      analysed++;
      int[] ranks = world.ranksOf(shelf, at);
      long[] words = new long[ranks.length];
      for (int i = 0; i < ranks.length; i++) {
        words[i] = Texts.hashOf(ranks[i]);
      }
      return words;
    }
  }

  /** One group's planner and its place in the group's listings. */
  private final class Plans {
    private final Shelf shelf;
    private final GroupMover mover;
    private int cursor;
    private boolean publishing;

    Plans(Shelf shelf, long nowNanos) {
      this.shelf = shelf;
      this.mover = new GroupMover(loads, nowNanos);
      this.cursor = random.nextInt(shelf.size() + 1);
    }

    void step(Roster roster, int[] candidates, Briefing briefing) {
      List<GroupMover.Planned<Entry>> batch =
          publishing ? List.of() : plan(roster, candidates, briefing);
      publishing = !batch.isEmpty();
      for (var move : batch) {
        int at = move.listing().at;
        int[] ranks = world.ranksOf(shelf, at);
        world.counts().add(shelf.owner(at), ranks, -1);
        world.counts().add(move.target(), ranks, 1);
        movedAgain += shelf.move(at, move.target()) ? 1 : 0;
      }
      moved += batch.size();
      notes.changes += 2L * batch.size();
    }

    private List<GroupMover.Planned<Entry>> plan(
        Roster roster, int[] candidates, Briefing briefing) {
      boolean whole = candidates.length >= roster.members.size();
      if (GroupMover.evacuates(roster.leaving, roster.leavingIsLost, whole)) {
        return mover.evacuate(
            roster.leaving,
            roster.leavingIsLost,
            listing ->
                method == Method.WHOLE_SHARES
                    ? roster.candidates.getFirst()
                    : place(candidates, world.ranksOf(shelf, (int) listing.idHash()), briefing),
            this::next,
            briefing.nowNanos());
      }
      return rule.levels()
          ? mover.level(candidates, this::recent, this::next, briefing.nowNanos())
          : List.of();
    }

    private List<Entry> recent() {
      return shelf.recent().mapToObj(at -> new Entry(shelf, at)).toList();
    }

    private @Nullable Entry next() {
      if (cursor == shelf.size()) {
        cursor = 0;
        return null;
      }
      return new Entry(shelf, cursor++);
    }
  }
}
