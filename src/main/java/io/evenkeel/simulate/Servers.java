package io.evenkeel.simulate;

import static java.util.Objects.requireNonNull;

import io.evenkeel.placement.census.Questions.Count;
import io.evenkeel.placement.census.Questions.CountGroups;
import io.evenkeel.placement.census.Questions.Counted;
import io.evenkeel.placement.census.Questions.CountsBy;
import io.evenkeel.placement.census.Questions.Describe;
import io.evenkeel.placement.census.Questions.Description;
import io.evenkeel.placement.census.Questions.Poll;
import io.evenkeel.placement.census.Questions.Polled;
import io.evenkeel.placement.census.Questions.Steer;
import io.evenkeel.placement.census.Questions.Waiting;
import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Ledger;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.limits.Stake;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The servers' ledgers, and what they tell the census and the leaders of their true counts. */
final class Servers {
  /** By server. */
  final List<Ledger> ledgers = new ArrayList<>();

  /** The words that have held writes up for long, since the last census. */
  final Set<Long> stuck = new TreeSet<>();

  private final Counts counts;
  private final Membership membership;
  private final boolean fixedList;
  private final Root root;
  private Means means = Means.NONE;
  private News news = News.NONE;
  private long[] passed = {};
  private long censuses;
  private Ranks ranks = Ranks.of(SteeredWords.NONE);

  /** The ranks of a list's words by slot, and those of all other counted words. */
  private record Ranks(long listId, int[] listed, int[] others) {
    static Ranks of(SteeredWords words) {
      return new Ranks(
          words.id(),
          Arrays.stream(words.hashes()).mapToInt(Texts::rankOf).toArray(),
          IntStream.range(0, Texts.EVERY).filter(r -> words.slotOf(Texts.hashOf(r)) < 0).toArray());
    }
  }

  /** With a {@code fixedList}, they name no new word after the first census. */
  Servers(Counts counts, Membership membership, boolean fixedList, RandomGenerator random) {
    this.counts = counts;
    this.membership = membership;
    this.fixedList = fixedList;
    root = new Root(random);
    root.answer(
        Describe.class, _ -> new Description(means.words().hashes(), List.of(), 0, Map.of()));
    root.answer(Poll.class, _ -> new Polled(takeNews(), false, false));
    root.answer(Count.class, this::count);
    // With no counts by group, the root excuses no word from the promise.
    root.answer(CountGroups.class, _ -> new CountsBy(Map.of()));
    root.answer(Steer.class, this::steer);
  }

  /** Those of the last census. */
  Means means() {
    return means;
  }

  /** Keeps news for the next poll. */
  void note(News more) {
    news = news.merge(more);
  }

  /**
   * Answers the root until that time, and says whether it took a census.
   *
   * @param passedByGroup the generation that every search now sees
   */
  boolean answerUntil(long nanos, boolean writesWait, long[] passedByGroup) {
    while (ledgers.size() < membership.servers()) {
      ledgers.add(new Ledger(new CountsOn(ledgers.size())));
    }
    passed = passedByGroup;
    long before = censuses;
    root.runUntil(nanos, writesWait);
    return censuses > before;
  }

  private News takeNews() {
    News taken = news;
    news = News.NONE;
    Sketch written = namesNewWords() ? taken.written() : Sketch.EMPTY;
    return new News(
        taken.changes(), taken.writes(), written, commonOutside(counts.tally(membership.up())));
  }

  private boolean namesNewWords() {
    return !fixedList || censuses == 0;
  }

  /** The words that the list lacks, although some server has enough of them. */
  private List<Long> commonOutside(Tally byRank) {
    return Arrays.stream(namesNewWords() ? ranks.others : new int[0])
        .filter(rank -> byRank.max()[rank] >= means.floors().steeredFrom(Texts.hashOf(rank)))
        .mapToObj(Texts::hashOf)
        .toList();
  }

  private Counted count(Count count) {
    SteeredWords words = follow(requireNonNull(count.words().applyTo(means.words())));
    Round round = requireNonNull(count.round());
    Stake[] stakes = new Stake[ledgers.size()];
    Arrays.parallelSetAll(
        stakes, id -> ledgers.get(id).stake(round, id, words, group -> passed[group]));
    int[] up = membership.up();
    Tally byRank = counts.tally(up);
    return new Counted(
        Counts.select(byRank, words.hashes()),
        Arrays.stream(up).mapToObj(id -> stakes[id]).reduce(Stake.NONE, Stake::merge),
        0,
        0,
        Map.of(),
        List.of(0),
        List.of(),
        commonOutside(byRank),
        takeWaiting());
  }

  private Waiting takeWaiting() {
    var waiting = new Waiting(Long.MAX_VALUE, List.copyOf(stuck));
    stuck.clear();
    return waiting;
  }

  private boolean steer(Steer steer) {
    SteeredWords words = follow(requireNonNull(steer.words().applyTo(means.words())));
    Deal deal = steer.deal();
    if (deal != null) {
      ledgers.parallelStream().forEach(ledger -> ledger.take(deal, words));
    }
    // A real root sees in its map when groups are changing hands, and then waits with its aims.
    means =
        Means.of(words, steer.means(), Set.of())
            .withAims(membership.isSettled() ? steer.aims() : Map.of());
    censuses++;
    return true;
  }

  private SteeredWords follow(SteeredWords words) {
    ranks = words.id() == ranks.listId ? ranks : Ranks.of(words);
    return words;
  }

  /** Every server's report, given the leaders of each one's groups. */
  Report[] reports(List<List<Integer>> leaders, Map<Integer, Report.Progress> included) {
    var all = new Report[leaders.size()];
    Arrays.parallelSetAll(
        all,
        id -> new Report(id, ranks.listId, counts.of(id, ranks.listed), included, leaders.get(id)));
    return all;
  }

  /** A ledger asks only by the list that it has just been given, which is the one followed. */
  private final class CountsOn implements Ledger.Counts {
    private final int server;

    CountsOn(int server) {
      this.server = server;
    }

    @Override
    public int count(long word) {
      return counts.of(server, Texts.rankOf(word));
    }

    @Override
    public int[] counts(SteeredWords words) {
      return counts.of(server, ranks.listed);
    }

    @Override
    public int[] mostOutside(SteeredWords words) {
      int[] bySpace = new int[WordKeys.SPACES];
      bySpace[0] = Arrays.stream(counts.of(server, ranks.others)).max().orElse(0);
      return bySpace;
    }
  }
}
