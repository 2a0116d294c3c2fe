package io.evenkeel.simulate;

import io.evenkeel.placement.moves.Planner;
import io.evenkeel.placement.rule.Gate;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/** One server as the leader of its groups: it decides their writes, and plans their moves. */
final class Leader {
  private static final long[] NO_WORDS = {};

  /**
   * What every leader is told at the start of a round.
   *
   * @param means those of a census taken just now, or of the last one
   * @param reports by server, or empty if none are due
   * @param mostWrites how many writes a group can take in the round
   */
  record Briefing(
      long nowNanos,
      long publicationNanos,
      Means means,
      boolean censusTaken,
      Report[] reports,
      int mostWrites,
      boolean pressed,
      boolean sketches) {}

  /** What the next census will hear from a run of leaders, as if they were one subtree. */
  static final class Notes {
    private final FrequentLongsSketch written = Sketch.open();
    private long writes;

    News news() {
      return new News(0, writes, Sketch.of(written), List.of());
    }
  }

  /** A group that it leads. */
  record Duty(GroupRun group, Roster roster) {}

  final List<Duty> duties = new ArrayList<>();
  final Loads loads;
  long written;
  long waited;
  long longestWaitNanos;

  private final World world;
  private final Method method;
  private final Gate gate;
  private final SplittableRandom random;
  private final Map<Integer, Planner<GroupRun.Entry>> planners = new HashMap<>();
  private List<Integer> watched = List.of();
  private Notes notes = new Notes();

  Leader(int id, World world, Method method, SplittableRandom random) {
    this.world = world;
    this.method = method;
    this.random = random;
    loads = new Loads(id);
    gate = new Gate(loads);
  }

  void watch(List<Integer> servers, int upServers, boolean healthy) {
    watched = servers;
    loads.watch(servers, upServers, healthy && method == Method.EVENKEEL);
  }

  /** Does a round's duties. */
  void work(Briefing briefing, Notes shared) {
    notes = shared;
    if (method != Method.HASHING) {
      listen(briefing);
    }
    // As on a real server, the group that has gone longest without a write is tried first.
    duties.sort(Comparator.comparingLong(duty -> duty.group().wroteAtNanos));
    for (Duty duty : duties) {
      GroupRun group = duty.group();
      int[] candidates = duty.roster().sortedCandidates();
      write(group, candidates, briefing);
      if (!group.isMoving()) {
        group.startMoves(
            plan(duty, candidates, briefing), briefing.nowNanos() + briefing.publicationNanos());
      }
    }
  }

  private void listen(Briefing briefing) {
    if (briefing.censusTaken()) {
      loads.steer(briefing.means());
    }
    if (briefing.reports().length > 0) {
      watched.forEach(server -> loads.take(briefing.reports()[server]));
    }
    if (briefing.censusTaken()) {
      loads.censusTaken(); // The means are of the same instant as these reports.
      loads.steer(briefing.means());
    }
  }

  private List<Planner.Planned<GroupRun.Entry>> plan(
      Duty duty, int[] candidates, Briefing briefing) {
    GroupRun group = duty.group();
    Roster roster = duty.roster();
    long now = briefing.nowNanos();
    var planner = planners.computeIfAbsent(group.id, id -> new Planner<>(loads, gate, id, now));
    if (briefing.pressed()) {
      planner.hurry();
    }
    boolean evacuates =
        Planner.evacuates(roster.leavingIsLost, candidates.length, roster.members.size());
    var situation =
        new Planner.Situation(
            group.nextGeneration(),
            candidates,
            evacuates ? roster.leaving : List.of(),
            roster.leavingIsLost,
            1);
    var batch = new ArrayList<Planner.Planned<GroupRun.Entry>>();
    if (method.levels) {
      batch.addAll(planner.level(situation, group, now));
    }
    if (!situation.leaving().isEmpty()) {
      Planner.Replacer<GroupRun.Entry> replacer =
          switch (method) {
            case WHOLE_SHARES -> _ -> roster.candidates.getFirst();
            case HASHING -> _ -> anyOf(candidates);
            default -> planner.byRule(situation);
          };
      batch.addAll(planner.evacuate(situation, group, replacer, now));
    }
    return batch;
  }

  /** A write that has to wait holds up its group's later ones, as in a bulk. */
  private void write(GroupRun group, int[] candidates, Briefing briefing) {
    for (int taken = 0; taken < briefing.mostWrites() && !group.waiting.isEmpty(); taken++) {
      Write write = group.waiting.getFirst();
      if (!apply(write, group, candidates, briefing)) {
        if (write.refusedAtNanos < 0) {
          write.refusedAtNanos = briefing.nowNanos();
          waited++;
        }
        longestWaitNanos = Math.max(longestWaitNanos, briefing.nowNanos() - write.refusedAtNanos);
        return;
      }
      group.waiting.removeFirst();
      written++;
      group.wroteAtNanos = briefing.nowNanos();
      notes.writes += write.verb == Write.Verb.DELETE ? 0 : 1;
    }
  }

  /** This and the methods that it calls return false if the write has to wait. */
  private boolean apply(Write write, GroupRun group, int[] candidates, Briefing briefing) {
    Traffic traffic = write.traffic;
    if (write.verb == Write.Verb.ADD) {
      return add(group, write.special ? traffic.kind() : Texts.PLAIN, candidates, briefing);
    }
    if (write.at < 0) {
      boolean ofKind = write.verb == Write.Verb.DELETE && write.special;
      write.at = pick(group.shelf, traffic.on(), kind -> !ofKind || kind == traffic.kind());
    }
    return write.at < 0
        || (write.verb == Write.Verb.DELETE
            ? delete(group, write.at)
            : edit(group, write.at, write.special, briefing));
  }

  private boolean add(GroupRun group, int kind, int[] candidates, Briefing briefing) {
    Shelf shelf = group.shelf;
    int[] ranks = world.texts().ranks(shelf.number(shelf.size()), kind);
    var at = new Report.Progress(group.next().position(), 0);
    int owner =
        method == Method.HASHING
            ? anyOf(candidates)
            : gate.place(group.id, at, candidates, WordChange.adding(Texts.hashesOf(ranks)));
    if (owner == Gate.WAIT) {
      return false;
    }
    if (method == Method.ROUTERS_CHOOSE) {
      loads.abandoning(group.id).run();
    }
    shelf.add(owner, kind);
    group.log(owner, ranks, 1);
    sketch(ranks, briefing);
    return true;
  }

  /** An edit changes no word, unless it brings in the rising one. */
  private boolean edit(GroupRun group, int at, boolean special, Briefing briefing) {
    if (special && group.shelf.kind(at) == Texts.PLAIN) {
      int[] added = {Texts.RISING_WORD};
      if (!admit(group, at, WordChange.editing(Texts.hashesOf(added), NO_WORDS))) {
        return false;
      }
      group.log(group.serverOf(at), added, 1);
      group.shelf.edit(at, Texts.RISING);
      sketch(added, briefing);
    }
    return true;
  }

  private boolean delete(GroupRun group, int at) {
    int[] ranks = world.ranksOf(group.shelf, at);
    if (!admit(group, at, WordChange.removing(Texts.hashesOf(ranks)))) {
      return false;
    }
    group.log(group.serverOf(at), ranks, -1);
    group.shelf.delete(at);
    return true;
  }

  private boolean admit(GroupRun group, int at, WordChange change) {
    return method == Method.HASHING
        || gate.admit(group.id, group.next(), group.serverOf(at), group.shelf.owner(at), change);
  }

  /** A listing on such a server and of such a kind, or -1 if a few thousand tries find none. */
  private int pick(Shelf shelf, IntPredicate server, IntPredicate kind) {
    for (int i = 0; i < Math.min(5_000, 2 * shelf.size()) && shelf.size() > 0; i++) {
      int at = random.nextInt(shelf.size());
      int owner = shelf.owner(at);
      if (owner != Shelf.DELETED && server.test(owner) && kind.test(shelf.kind(at))) {
        return at;
      }
    }
    return -1;
  }

  private int anyOf(int[] candidates) {
    return candidates[random.nextInt(candidates.length)];
  }

  private void sketch(int[] ranks, Briefing briefing) {
    for (int i = 0; briefing.sketches() && i < ranks.length; i++) {
      long word = Texts.hashOf(ranks[i]);
      if (briefing.means().words().slotOf(word) < 0) {
        notes.written.update(word);
      }
    }
  }
}
