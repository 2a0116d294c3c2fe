package io.evenkeel.tools.simulate;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.bank.Needs;
import io.evenkeel.placement.moves.Planner;
import io.evenkeel.placement.rule.Choice;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/** One server as the leader of its groups: it decides their writes, and plans their moves. */
final class ModelLeader {
  private static final long[] NO_WORDS = {};
  private static final long STUCK_NANOS = Duration.ofMillis(400).toNanos();

  /**
   * What every leader is told at the start of a round.
   *
   * @param reports by server, or empty under hashing
   * @param mostWrites how many writes a group can take in the round
   */
  record Briefing(
      long nowNanos,
      long publicationNanos,
      Means means,
      Report[] reports,
      int mostWrites,
      boolean pressed,
      boolean sketches) {}

  /** A group that it leads. */
  record Duty(GroupRun group, ModelGroup roster) {}

  final int id;
  final List<Duty> duties = new ArrayList<>();
  final Loads loads;

  /** The words that have held its writes up for long. */
  final List<Long> stuck = new ArrayList<>();

  long written;
  long waited;
  long longestWaitNanos;

  private final World world;
  private final List<Ledger> ledgers;
  private final Map<GroupRun, List<Planner.Planned<GroupRun.Entry>>> planned =
      new LinkedHashMap<>();
  private final Method method;
  private final Choice choice;
  private final SplittableRandom random;
  private final Map<Integer, Planner<GroupRun.Entry>> planners = new HashMap<>();
  private List<Integer> watched = List.of();
  private final LongArrayList unsteeredWritten = new LongArrayList();

  /** The needs that stopped the last claim. */
  private List<Long> unmet = List.of();

  private long writesSinceNews;

  ModelLeader(int id, World world, List<Ledger> ledgers, Method method, SplittableRandom random) {
    this.world = world;
    this.ledgers = ledgers;
    this.method = method;
    this.random = random;
    this.id = id;
    loads = new Loads(id);
    choice = new Choice(loads);
  }

  void watch(List<Integer> servers, int upServers, boolean healthy) {
    watched = servers;
    loads.watch(
        servers, Watch.allSharing(servers), upServers, healthy && method == Method.EVENKEEL);
  }

  boolean hasWritesWaiting() {
    return duties.stream().anyMatch(duty -> !duty.group().waiting.isEmpty());
  }

  /** The servers whose ledgers it may use. */
  BitSet servers() {
    var servers = new BitSet();
    watched.forEach(servers::set);
    duties.forEach(duty -> duty.roster().servers().forEach(servers::set));
    return servers;
  }

  /** Takes what the root will hear from these leaders, as if they were one subtree. */
  static News takeNews(List<ModelLeader> subtree) {
    FrequentLongsSketch written = Sketch.open();
    long writes = 0;

    for (ModelLeader leader : subtree) {
      Arrays.stream(leader.unsteeredWritten.toArray()).forEach(written::update);
      writes += leader.writesSinceNews;
      leader.unsteeredWritten.elementsCount = 0;
      leader.writesSinceNews = 0;
    }
    return new News(writes, Sketch.of(written), List.of());
  }

  /** Decides a round's writes. Leaders must take turns at this. */
  void write(Briefing briefing) {
    stuck.clear();
    // As on a real server, the group that has gone longest without a write is tried first.
    duties.sort(Comparator.comparingLong(duty -> duty.group().wroteAtNanos));
    duties.forEach(duty -> write(duty.group(), duty.roster().sortedCandidates(), briefing));
  }

  void planMoves(Briefing briefing) {
    for (Duty duty : duties) {
      if (!duty.group().isMoving()) {
        planned.put(duty.group(), plan(duty, duty.roster().sortedCandidates(), briefing));
      }
    }
  }

  /** Starts the planned moves that their targets have room for. Leaders must take turns at this. */
  void startMoves(Briefing briefing) {
    planned.forEach(
        (group, batch) -> {
          var granted = new ArrayList<Planner.Planned<GroupRun.Entry>>();
          for (var move : batch) {
            Claim claim = Claim.gaining(move.listing().words());
            if (claim(
                group, Map.of(move.target(), claim), group.nextGeneration(), /* move= */ true)) {
              granted.add(move);
            }
          }

          if (granted.isEmpty() && !batch.isEmpty()) {
            loads.abandonMoves(group.id);
          }
          group.startMoves(granted, briefing.nowNanos() + briefing.publicationNanos());
        });
    planned.clear();
  }

  /** Takes the round's means and reports. */
  void listen(Briefing briefing) {
    loads.steer(briefing.means);
    watched.forEach(server -> loads.take(briefing.reports[server]));
  }

  private List<Planner.Planned<GroupRun.Entry>> plan(
      Duty duty, int[] candidates, Briefing briefing) {
    GroupRun group = duty.group();
    ModelGroup roster = duty.roster();
    long now = briefing.nowNanos();
    var planner = planners.computeIfAbsent(group.id, _ -> new Planner<>(loads, group.id, now));
    if (briefing.pressed()) {
      planner.hurry();
    }
    boolean evacuates = candidates.length >= roster.members.size();
    var situation =
        new Planner.Situation(
            group.nextGeneration(),
            candidates,
            candidates,
            evacuates ? roster.leaving : List.of(),
            false,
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
      QueuedWrite write = group.waiting.getFirst();
      if (!apply(write, group, candidates, briefing)) {
        if (write.refusedAtNanos < 0) {
          write.refusedAtNanos = briefing.nowNanos();
          waited++;
        }
        longestWaitNanos = Math.max(longestWaitNanos, briefing.nowNanos() - write.refusedAtNanos);
        if (briefing.nowNanos() - write.refusedAtNanos >= STUCK_NANOS) {
          unmet.stream().filter(need -> need != Needs.ANY).map(Needs::wordOf).forEach(stuck::add);
        }
        return;
      }
      group.waiting.removeFirst();
      written++;
      group.wroteAtNanos = briefing.nowNanos();
      writesSinceNews += write.verb == QueuedWrite.Verb.DELETE ? 0 : 1;
    }
  }

  /** This and the methods that it calls return false if the write has to wait. */
  private boolean apply(QueuedWrite write, GroupRun group, int[] candidates, Briefing briefing) {
    TickWrites traffic = write.traffic;
    if (write.verb == QueuedWrite.Verb.ADD) {
      return add(group, write.special ? traffic.kind() : Texts.PLAIN, candidates, briefing);
    }
    if (write.at < 0) {
      boolean ofKind = write.verb == QueuedWrite.Verb.DELETE && write.special;
      write.at = pick(group.shelf, traffic.on(), kind -> !ofKind || kind == traffic.kind());
    }
    return write.at < 0
        || (write.verb == QueuedWrite.Verb.DELETE
            ? delete(group, write.at)
            : edit(group, write.at, write.special, briefing));
  }

  private boolean add(GroupRun group, int kind, int[] candidates, Briefing briefing) {
    ModelListings shelf = group.shelf;
    int[] ranks = world.texts().ranks(shelf.number(shelf.size()), kind);
    var listing = WordChange.adding(Texts.hashesOf(ranks));
    int owner = method == Method.HASHING ? anyOf(candidates) : choice.best(candidates, listing);
    if (!admit(group, Owner.of(owner), listing)) {
      return false;
    }
    if (method == Method.ROUTERS_CHOOSE) {
      loads.abandoning(group.id).run();
    }
    shelf.add(owner, kind);
    group.log(owner, ranks, 1, 0);
    sketch(ranks, briefing);
    return true;
  }

  /** An edit changes no word, unless it brings in the rising one. */
  private boolean edit(GroupRun group, int at, boolean special, Briefing briefing) {
    if (special && group.shelf.kind(at) == Texts.PLAIN) {
      int[] added = {Texts.RISING_WORD};
      if (!admit(group, group.ownerOf(at), WordChange.editing(Texts.hashesOf(added), NO_WORDS))) {
        return false;
      }
      group.log(group.serverOf(at), added, 1, group.ownerOf(at).generation());
      group.shelf.edit(at, Texts.RISING);
      sketch(added, briefing);
    }
    return true;
  }

  private boolean delete(GroupRun group, int at) {
    int[] ranks = world.ranksOf(group.shelf, at);
    if (!admit(group, group.ownerOf(at), WordChange.removing(Texts.hashesOf(ranks)))) {
      return false;
    }
    group.log(group.serverOf(at), ranks, -1, group.ownerOf(at).generation());
    group.shelf.delete(at);
    return true;
  }

  private boolean admit(GroupRun group, Owner owner, WordChange change) {
    if (method == Method.HASHING) {
      return true;
    }
    Map<Integer, Claim> claims = change.claims(owner, group.hasPassed(owner.generation()));
    if (!claim(group, claims, owner.generation(), /* move= */ false)) {
      return false;
    }
    loads.note(change);
    loads.logged(
        loads.charge(group.id, owner.server(), change),
        new Report.Progress(group.nextPosition(), owner.generation()));
    return true;
  }

  /** Takes all the room or none. */
  private boolean claim(GroupRun group, Map<Integer, Claim> claims, long generation, boolean move) {
    var granted = new HashMap<Integer, Claim>();
    for (var each : claims.entrySet()) {
      if (loads.binds(each.getKey())) {
        Ledger ledger = ledgers.get(each.getKey());
        unmet = move ? ledger.claimForMove(each.getValue()) : ledger.claim(each.getValue());
        if (!unmet.isEmpty()) {
          granted.forEach((server, claim) -> ledgers.get(server).cancel(claim));
          return false;
        }
        granted.put(each.getKey(), each.getValue());
      }
    }
    granted.forEach(
        (server, claim) ->
            group.onLanding(
                move
                    ? () -> ledgers.get(server).moveLanded(claim, group.id, generation)
                    : () -> ledgers.get(server).landed(claim, group.id, generation)));
    return true;
  }

  /** A listing on such a server and of such a kind, or -1 if a few thousand tries find none. */
  private int pick(ModelListings shelf, IntPredicate server, IntPredicate kind) {
    for (int i = 0; i < Math.min(5_000, 2 * shelf.size()) && shelf.size() > 0; i++) {
      int at = random.nextInt(shelf.size());
      int owner = shelf.owner(at);
      if (owner != ModelListings.DELETED && server.test(owner) && kind.test(shelf.kind(at))) {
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
      if (briefing.means.words().slotOf(word) < 0) {
        unsteeredWritten.add(word);
      }
    }
  }
}
