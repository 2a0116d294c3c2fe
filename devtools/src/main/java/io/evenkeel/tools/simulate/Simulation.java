package io.evenkeel.tools.simulate;

import static java.util.stream.Collectors.joining;

import io.evenkeel.map.Publications;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.steering.WordTally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs one method on one world, and records the worst tracked word.
 *
 * <p>Writes arrive once a second, at the start of a <b>tick</b>. A tick has one <b>round</b> of
 * reports and decisions, and more while writes are waiting. A group's writes reach the counts at
 * the end of their round or, as often, a round later. The ratio is read after every round.
 */
final class Simulation {
  /** Loading adds this part of the corpus per tick, and up to so many times the usual writes. */
  private static final int LOAD_ONE_IN = 10;

  private static final int FASTEST_LOAD = 8;

  /** Every counted word's hash, in the order that the steered list requires. */
  private static final long[] ALL_WORDS =
      IntStream.range(0, Texts.COUNTED).mapToLong(Texts::hashOf).sorted().toArray();

  /** The root hears of risers from this many sketches. */
  private static final int SUBTREES = 24;

  /** In a large cluster, rounds are longer, to save time. */
  private static final long LARGE_ROUND_NANOS = Duration.ofMillis(200).toNanos();

  private static final long SMALL_ROUND_NANOS = Duration.ofMillis(25).toNanos();
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a server can write in a second, whatever the method. */
  private static final int FASTEST_WRITES = 4_000;

  final ModelMembership membership;

  private final World world;
  private final Method method;
  private final SplittableRandom random;
  private final Servers servers;
  private final List<GroupRun> groups;
  private final List<ModelLeader> leaders = new ArrayList<>();

  /** By server, or empty under a method that makes no claims. */
  private final List<Ledger> ledgers;

  private final List<Double> ratios = new ArrayList<>();
  private final Set<Integer> fillingTicks = new HashSet<>();
  private final long roundNanos;
  private List<List<Integer>> leadersOf = List.of();
  private WordTally truth;

  private int tick;
  private int rounds;

  private SeededOrder turns = new SeededOrder(List.of());
  private long busyUntilNanos;
  private int tracked;
  private int risingSteeredAt = -1;

  Simulation(World world, Method method) {
    this.world = world;
    this.method = method;
    random = new SplittableRandom(world.seed());
    membership = new ModelMembership(world.map(), world.shelves(), random.split());
    servers =
        new Servers(
            world.counts(),
            membership,
            method == Method.FIXED_LIST,
            new SplittableRandom(world.seed()));
    ledgers = method == Method.EVENKEEL ? servers.ledgers : List.of();
    groups =
        IntStream.range(0, world.shelves().size())
            .mapToObj(id -> new GroupRun(world, servers, id))
            .toList();
    roundNanos = isSmall() ? SMALL_ROUND_NANOS : LARGE_ROUND_NANOS;
    truth = world.counts().tally(membership.up());
    ratios.add(0.0);
    observe();
  }

  /** The number of ticks run, which is the time in seconds. */
  int now() {
    return tick;
  }

  /** Bulk-loads plain listings. Views then lag by far more than a second of usual writes. */
  void load(long listings) {
    long usual = (long) TickWrites.WRITES_PER_SERVER * membership.servers();
    for (long loaded = 0; loaded < listings; ) {
      long step = Math.min(loaded / LOAD_ONE_IN, FASTEST_LOAD * usual);
      int batch = (int) Math.min(listings - loaded, Math.max(usual, step));
      run(TickWrites.of(batch, 0, 0), /* sketches= */ false);
      loaded += batch;
    }
  }

  void run(int ticks, TickWrites traffic) {
    for (int i = 0; i < ticks; i++) {
      run(traffic, /* sketches= */ method != Method.HASHING);
    }
  }

  /** Sends all these writes at once, and returns the seconds until the last was taken. */
  double runBulk(TickWrites traffic, int patienceTicks) {
    int start = tick;
    run(1, traffic);
    while (anyWaiting() && tick - start < patienceTicks) {
      run(1, TickWrites.of(0, 0, 0));
    }
    return busyUntilNanos / 1e9 - start;
  }

  private void run(TickWrites traffic, boolean sketches) {
    membership.step(tick, group -> groups.get(group).isMoving());
    world.counts().growTo(membership.servers());
    servers.update();
    while (leaders.size() < membership.servers()) {
      leaders.add(new ModelLeader(leaders.size(), world, ledgers, method, random.split()));
    }
    truth = world.counts().tally(membership.up());
    membership.endFillings(
        world.counts()::listingsOn, truth.mean(Texts.EVERY), ratios.getLast(), tick * TICK_NANOS);
    ratios.add(0.0);
    assignDuties();
    turns = new SeededOrder(leaders);
    enqueue(traffic);
    long now = tick * TICK_NANOS;
    long end = ++tick * TICK_NANOS;
    for (boolean pressed = false; now < end; pressed = true) {
      work(brief(now, pressed, sketches));
      now += roundNanos;
      busyUntilNanos = now;
      now = anyWaiting() ? now : end;
      for (GroupRun group : groups) {
        if ((now == end && !anyLeft(group)) || random.nextBoolean()) {
          group.landWrites();
        }
      }
      long landedAt = now;
      groups.parallelStream().forEach(group -> group.advanceTo(landedAt));
      turns.take(0, leader -> leader.duties.forEach(duty -> duty.group().tellLedgers()));
      truth = world.counts().tally(membership.up());
      observe();
    }
  }

  private boolean isSmall() {
    return Watch.coversAll(membership.servers());
  }

  private static boolean anyLeft(GroupRun group) {
    return !group.waiting.isEmpty();
  }

  private boolean anyWaiting() {
    return leaders.stream().anyMatch(ModelLeader::hasWritesWaiting);
  }

  /** Keeps the tick's worst ratio. */
  private void observe() {
    WordTally all = Counts.select(truth, ALL_WORDS);
    int[] positions = all.tracked(ALL_WORDS, Set.of());
    tracked = positions.length;
    int last = ratios.size() - 1;
    if (membership.anyFilling()) {
      fillingTicks.add(last);
    }
    ratios.set(last, Math.max(ratios.get(last), all.worstRatio(positions)));
  }

  private void assignDuties() {
    leaders.forEach(leader -> leader.duties.clear());
    var watchers = Stream.generate(HashSet<Integer>::new).limit(leaders.size()).toList();
    var nearLoss = new HashSet<Integer>();
    for (GroupRun group : groups) {
      ModelGroup roster = membership.rosters.get(group.id);
      if (!membership.hasAllCopies(roster)) {
        roster.servers().forEach(nearLoss::add);
      }
      if (!roster.candidates.isEmpty()) {
        int leader = roster.candidates.getFirst();
        leaders.get(leader).duties.add(new ModelLeader.Duty(group, roster));
        roster.servers().forEach(server -> watchers.get(server).add(leader));
      }
    }
    leadersOf = watchers.stream().map(each -> each.stream().sorted().toList()).toList();
    List<Integer> up = Arrays.stream(membership.up()).boxed().toList();
    boolean filling = membership.anyFilling();
    for (ModelLeader leader : leaders) {
      List<ModelGroup> led = leader.duties.stream().map(ModelLeader.Duty::roster).toList();
      List<Integer> partners =
          led.stream()
              .flatMap(ModelGroup::servers)
              .filter(membership::isUp)
              .distinct()
              .sorted()
              .toList();
      boolean whole = !nearLoss.contains(leader.id);

      leader.watch(Watch.coversAll(up.size()) ? up : partners, up.size(), whole && !filling);
    }
  }

  private void enqueue(TickWrites traffic) {
    enqueue(QueuedWrite.Verb.ADD, traffic, traffic.adds(), _ -> true);
    enqueue(QueuedWrite.Verb.EDIT, traffic, traffic.edits(), traffic.on());
    enqueue(QueuedWrite.Verb.DELETE, traffic, traffic.deletes(), traffic.on());
  }

  /** Deals writes out to groups at random, by how many of their members are affected. */
  private void enqueue(
      QueuedWrite.Verb verb, TickWrites traffic, int writes, IntPredicate affected) {
    int[] seats =
        IntStream.range(0, writes == 0 ? 0 : groups.size())
            .filter(group -> !membership.rosters.get(group).candidates.isEmpty())
            .flatMap(
                group ->
                    membership.rosters.get(group).members.stream()
                        .filter(affected::test)
                        .mapToInt(_ -> group))
            .toArray();
    for (int i = 0; i < writes; i++) {
      var write = new QueuedWrite(verb, traffic, random.nextDouble() < traffic.share());
      groups.get(seats[random.nextInt(seats.length)]).waiting.add(write);
    }
  }

  private ModelLeader.Briefing brief(long nowNanos, boolean pressed, boolean sketches) {
    Report[] reports = {};
    if (method != Method.HASHING) {
      long searchedNanos = nowNanos - Publications.namedWithin(membership.servers()).toNanos();
      long[] passed = groups.stream().mapToLong(group -> group.pass(searchedNanos)).toArray();
      servers.runUntil(nowNanos, passed);
      var included = new HashMap<Integer, Report.Progress>();
      groups.forEach(group -> included.put(group.id, group.included()));
      reports = servers.reports(leadersOf, included);
      if (risingSteeredAt < 0 && steersRisingWord()) {
        risingSteeredAt = (int) Math.ceilDiv(nowNanos, TICK_NANOS);
      }
    }
    long perGroup = FASTEST_WRITES * roundNanos / TICK_NANOS * leaders.size() / groups.size();
    return new ModelLeader.Briefing(
        nowNanos,
        roundNanos + Publications.gap(membership.servers()).toNanos(),
        servers.means(),
        reports,
        (int) perGroup,
        pressed,
        sketches);
  }

  private void work(ModelLeader.Briefing briefing) {
    // In a large cluster, a waiting write hurries only the reports of its leader's neighbours.
    var hurried = new BitSet();
    leaders.stream()
        .filter(ModelLeader::hasWritesWaiting)
        .forEach(leader -> hurried.or(leader.servers()));
    List<ModelLeader> active =
        leaders.stream().filter(leader -> !briefing.pressed() || hurried.get(leader.id)).toList();
    if (method != Method.HASHING) {
      active.parallelStream().forEach(leader -> leader.listen(briefing));
    }
    turns.take(rounds, leader -> leader.write(briefing));
    leaders.forEach(leader -> servers.stuck.addAll(leader.stuck));
    active.parallelStream().forEach(leader -> leader.planMoves(briefing));
    turns.take(rounds++, leader -> leader.startMoves(briefing));
    var subtrees =
        leaders.stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(leaders.size(), SUBTREES)))
            .toList();
    subtrees.parallelStream().map(ModelLeader::takeNews).forEachOrdered(servers::note);
  }

  /** Sums the run up. */
  RunResult finish(String note) {
    long moved = overGroups(group -> group.moved);
    String effort =
        String.format(
            Locale.ROOT,
            "%,d moved again, %,d looked at",
            overGroups(group -> group.movedAgain),
            overGroups(group -> group.analysed));
    long waited = leaders.stream().mapToLong(leader -> leader.waited).sum();
    String waits =
        String.format(
            Locale.ROOT,
            "%,d of %,d writes waited, for up to %.1f s",
            waited,
            leaders.stream().mapToLong(leader -> leader.written).sum(),
            (leaders.stream().mapToLong(each -> each.longestWaitNanos).max().orElse(0) + roundNanos)
                / 1e9);
    String notes =
        Stream.of(note, moved == 0 ? "" : effort, waited == 0 ? "" : waits)
            .filter(part -> !part.isEmpty())
            .collect(joining("; "));
    return new RunResult(
        method.label, List.copyOf(ratios), Set.copyOf(fillingTicks), tracked, moved, notes);
  }

  boolean steersRisingWord() {
    return servers.means().words().slotOf(Texts.hashOf(Texts.RISING_WORD)) >= 0;
  }

  /** The tick at which the rising word joined the list, or -1. */
  int risingSteeredAt() {
    return risingSteeredAt;
  }

  private long overGroups(ToLongFunction<GroupRun> figure) {
    return groups.stream().mapToLong(figure).sum();
  }
}
