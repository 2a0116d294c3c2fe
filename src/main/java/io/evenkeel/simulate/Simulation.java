package io.evenkeel.simulate;

import static java.util.stream.Collectors.joining;

import io.evenkeel.placement.Floor;
import io.evenkeel.placement.Means;
import io.evenkeel.placement.News;
import io.evenkeel.placement.Rule;
import io.evenkeel.placement.Sketch;
import io.evenkeel.placement.SteeredWords;
import io.evenkeel.placement.Tally;
import io.evenkeel.placement.WordList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one method on one world, tick by tick, and records the worst tracked word. */
final class Simulation {
  /** Loading adds this part of the corpus per tick, once that is more than the usual rate. */
  private static final int LOAD_ONE_IN = 100;

  /** Leaders work in this many runs, in parallel. Each run fills one sketch. */
  private static final int SUBTREES = 24;

  /** Enough to learn the list of a cluster that is already loaded. */
  private static final int FIRST_CENSUSES = 8;

  /** Every counted word's hash, in the order that the steered list requires. */
  private static final long[] ALL_WORDS =
      IntStream.range(0, Texts.COUNTED).mapToLong(Texts::hashOf).sorted().toArray();

  final Membership membership;
  private final World world;
  private final Method method;
  private final Rule rule;
  private final SplittableRandom random;
  private final List<Leader> leaders = new ArrayList<>();
  private final WordList list = new WordList(SteeredWords.NONE);
  private final List<Double> ratios = new ArrayList<>();
  private final Set<Integer> fillingTicks = new HashSet<>();
  private final Floor floor = new Floor();
  private Means means = Means.NONE;
  private News news = News.NONE;
  private int tick;
  private int reportEvery = 1;
  private int tracked;
  private int risingSteeredAt = -1;

  Simulation(World world, Method method, Rule rule) {
    this.world = world;
    this.method = method;
    this.rule = method.applyTo(rule);
    random = new SplittableRandom(world.seed());
    membership = new Membership(world.map(), world.shelves(), random.split());
    Tally truth = world.counts().tally(membership.up());
    for (int i = 0; i < FIRST_CENSUSES; i++) {
      census(truth);
    }
  }

  /** Lets so many ticks pass from each census and round of reports to the next. */
  void reportEvery(int ticks) {
    reportEvery = ticks;
  }

  /** The number of ticks run, which is the time in seconds. */
  int now() {
    return tick;
  }

  /** Bulk-loads plain listings. Views then lag by far more than a second of usual writes. */
  void load(long listings) {
    long usual = (long) Traffic.WRITES_PER_SERVER * membership.servers();
    for (long loaded = 0; loaded < listings; ) {
      int batch = (int) Math.min(listings - loaded, Math.max(usual, loaded / LOAD_ONE_IN));
      run(Traffic.of(batch, 0, 0), /* sketches= */ false);
      loaded += batch;
    }
  }

  void run(int ticks, Traffic traffic) {
    for (int i = 0; i < ticks; i++) {
      run(traffic, /* sketches= */ method != Method.HASHING);
    }
  }

  private void run(Traffic traffic, boolean sketches) {
    membership.step(tick);
    world.counts().growTo(membership.servers());
    while (leaders.size() < membership.servers()) {
      leaders.add(new Leader(world, method, rule, random.split()));
    }
    Tally truth = world.counts().tally(membership.up());
    observe(truth);
    boolean reports = tick % reportEvery == 0;
    if (reports) {
      census(truth);
    }
    membership.endFillings(
        world.counts()::listingsOn, truth.mean(Texts.EVERY), ratios.getLast(), nowNanos());
    assignDuties(traffic);
    Leader.Briefing briefing = brief(traffic, sketches, reports);
    news = reports ? work(briefing) : news.merge(work(briefing));
    tick++;
  }

  /** Measures from the true counts of all words, whether or not the method steers them. */
  private void observe(Tally truth) {
    Tally all = select(truth, ALL_WORDS);
    double listings = truth.mean(Texts.EVERY);
    floor.note(listings, nowNanos());
    int[] positions =
        all.tracked(ALL_WORDS, Set.of(), Floor.of(listings, floor.settled(nowNanos())));
    tracked = positions.length;
    if (membership.anyFilling()) {
      fillingTicks.add(ratios.size());
    }
    ratios.add(all.worstRatio(positions));
  }

  private void census(Tally truth) {
    WordList.Question asked = list.question(Set.of());
    boolean frozen = method == Method.FIXED_LIST && !leaders.isEmpty();
    Sketch nominees = frozen ? Sketch.EMPTY : nominees(truth, asked);
    var heard =
        new News(news.changes(), news.writes(), frozen ? Sketch.EMPTY : news.written(), nominees);
    means = list.update(asked, select(truth, asked.words()), heard, Set.of(), nowNanos());
    if (risingSteeredAt < 0
        && method != Method.HASHING
        && means.words().slotOf(Texts.hashOf(Texts.RISING_WORD)) >= 0) {
      risingSteeredAt = tick;
    }
  }

  private static Sketch nominees(Tally truth, WordList.Question asked) {
    var sketch = Sketch.open();
    for (int rank = 0; asked.nominateFrom() > 0 && rank < Texts.COUNTED; rank++) {
      long word = Texts.hashOf(rank);
      if (truth.max()[rank] >= asked.nominateFrom()
          && Arrays.binarySearch(asked.words(), word) < 0) {
        sketch.update(word, truth.sums()[rank]);
      }
    }
    return Sketch.of(sketch);
  }

  /** Picks words out of a tally by rank. One too rare to be counted has a count of 0. */
  private static Tally select(Tally byRank, long[] words) {
    int size = words.length;
    var picked = new Tally(byRank.servers(), new long[size], new int[size], new int[size]);
    for (int i = 0; i < size; i++) {
      int rank = Texts.rankOf(words[i]);
      if (rank < Texts.COUNTED) {
        picked.sums()[i] = byRank.sums()[rank];
        picked.max()[i] = byRank.max()[rank];
      }
    }
    return picked;
  }

  private void assignDuties(Traffic traffic) {
    int[] adds = scatter(traffic.adds(), _ -> true);
    int[] edits = scatter(traffic.edits(), _ -> true);
    int[] deletes = scatter(traffic.deletes(), traffic.deletesOn());
    for (int group = 0; group < adds.length; group++) {
      Roster roster = membership.rosters.get(group);
      if (!roster.candidates.isEmpty()) {
        var duty = new Leader.Duty(group, roster, adds[group], edits[group], deletes[group]);
        leaders.get(roster.candidates.getFirst()).duties.add(duty);
      }
    }
  }

  /** Deals writes out to groups at random, by how many of their members are affected. */
  private int[] scatter(int writes, IntPredicate affected) {
    int[] perGroup = new int[membership.rosters.size()];
    int[] seats =
        IntStream.range(0, writes == 0 ? 0 : perGroup.length)
            .flatMap(
                group ->
                    membership.rosters.get(group).members.stream()
                        .filter(affected::test)
                        .mapToInt(_ -> group))
            .toArray();
    for (int i = 0; i < writes; i++) {
      perGroup[seats[random.nextInt(seats.length)]]++;
    }
    return perGroup;
  }

  private Leader.Briefing brief(Traffic traffic, boolean sketches, boolean due) {
    int[] ranks = Arrays.stream(means.words().hashes()).mapToInt(Texts::rankOf).toArray();
    int[] slotOfRank = new int[Texts.COUNTED];
    Arrays.setAll(slotOfRank, rank -> means.words().slotOf(Texts.hashOf(rank)));
    int[][] reports = new int[method == Method.HASHING || !due ? 0 : membership.servers()][];
    Arrays.parallelSetAll(reports, server -> world.counts().of(server, ranks));
    return new Leader.Briefing(
        nowNanos(),
        means,
        slotOfRank,
        reports,
        floor.settled(nowNanos()),
        membership.anyFilling(),
        traffic,
        sketches);
  }

  private News work(Leader.Briefing briefing) {
    List<News> parts =
        IntStream.range(0, SUBTREES).parallel().mapToObj(first -> work(briefing, first)).toList();
    return parts.stream().reduce(News.NONE, News::merge);
  }

  private News work(Leader.Briefing briefing, int first) {
    var notes = new Leader.Notes();
    for (int server = first; server < leaders.size(); server += SUBTREES) {
      leaders.get(server).work(briefing, notes);
    }
    return notes.news();
  }

  private long nowNanos() {
    return Duration.ofSeconds(tick).toNanos();
  }

  /** Measures once more, and sums the run up. */
  Outcome finish(String note) {
    observe(world.counts().tally(membership.up()));
    long moved = total(leader -> leader.moves.moved);
    String effort =
        String.format(
            Locale.ROOT,
            "%,d moved again, %,d analysed",
            total(leader -> leader.moves.movedAgain),
            total(leader -> leader.moves.analysed));
    long waited = total(leader -> leader.waited);
    String waits =
        String.format(
            Locale.ROOT,
            "%,d of %,d writes waited, for up to %d s",
            waited,
            total(leader -> leader.written),
            leaders.stream().mapToLong(leader -> leader.longestWaitSeconds).max().orElse(0));
    String notes =
        Stream.of(note, moved == 0 ? "" : effort, waited == 0 ? "" : waits)
            .filter(part -> !part.isEmpty())
            .collect(joining("; "));
    return new Outcome(
        method.label, List.copyOf(ratios), Set.copyOf(fillingTicks), tracked, moved, notes);
  }

  /** The tick at which the rising word joined the list, or -1. */
  int risingSteeredAt() {
    return risingSteeredAt;
  }

  private long total(ToLongFunction<Leader> figure) {
    return leaders.stream().mapToLong(figure).sum();
  }
}
