package io.evenkeel.tools.simulate;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.bank.Orders;
import io.evenkeel.placement.bank.Teller;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The servers' ledgers and tellers, and what they tell the leaders of their true counts. */
final class Servers {
  /** By server. */
  final List<Ledger> ledgers = new ArrayList<>();

  /** The words that have held writes up for long, which the root has yet to hear of. */
  final Set<Long> stuck = new TreeSet<>();

  private final Counts counts;
  private final ModelMembership membership;
  private final boolean fixedList;
  private final Root root;
  private final List<Server> all = new ArrayList<>();
  private int[] up = {};
  private Means means = Means.NONE;
  private News news = News.NONE;
  private long mapVersion;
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

  /** With a {@code fixedList}, they name no new word once the scenario has begun. */
  Servers(Counts counts, ModelMembership membership, boolean fixedList, RandomGenerator random) {
    this.counts = counts;
    this.membership = membership;
    this.fixedList = fixedList;
    root = new Root(random);
    // With no counts by group, the root excuses no word from the promise.
    root.answer(CountGroups.class, _ -> new CountsBy(Map.of()));
  }

  /** Those that a server was last told. */
  Means means() {
    return means;
  }

  /** Keeps news for the root. */
  void note(News more) {
    news = fixedList ? news : News.merged(List.of(news, more));
  }

  /** Tells a server of a write that has reached its counts. */
  void written(int server, int[] wordRanks, int amount, int group, long generation) {
    long[] words = Texts.hashesOf(wordRanks);
    all.get(server).changed();
    ledgers
        .get(server)
        .written(amount > 0 ? Claim.gaining(words) : Claim.losing(words), group, generation);
  }

  /** The same for a move. */
  void moved(int server, Claim counted, int group, long generation) {
    all.get(server).changed();
    ledgers.get(server).moved(counted, group, generation);
  }

  /** Follows the membership. */
  void update() {
    while (all.size() < membership.servers()) {
      all.add(new Server(all.size()));
    }
    if (!Arrays.equals(up, membership.up())) {
      up = membership.up();
      root.lead(up);
    }
  }

  /**
   * Runs the bank until that time.
   *
   * @param passedByGroup the generation that every search now sees
   */
  void runUntil(long nanos, long[] passedByGroup) {
    mapVersion++;
    all.forEach(server -> server.teller.pass(mapVersion, group -> passedByGroup[group]));
    if (!stuck.isEmpty()) {
      all.get(up[0]).teller.hurry();
    }
    root.node.runUntil(nanos);
  }

  private Ranks ranksOf(SteeredWords words) {
    ranks = words.id() == ranks.listId ? ranks : Ranks.of(words);
    return ranks;
  }

  /** Every server's report, given the leaders of each one's groups. */
  Report[] reports(List<List<Integer>> leaders, Map<Integer, Report.Progress> included) {
    Ranks by = ranksOf(means.words());
    var reports = new Report[leaders.size()];
    Arrays.parallelSetAll(
        reports,
        id -> new Report(id, by.listId, counts.of(id, by.listed), included, leaders.get(id)));
    return reports;
  }

  private final class Server extends ModelServer {
    final int id;
    final Teller teller;

    Server(int id) {
      this.id = id;
      ledgers.add(new Ledger(this));
      teller = root.add(ledgers.getLast(), this);
    }

    @Override
    public int count(long word) {
      return counts.of(id, Texts.rankOf(word));
    }

    @Override
    public int[] counts(SteeredWords words) {
      return counts.of(id, ranksOf(words).listed);
    }

    @Override
    protected LongStream outside(SteeredWords list) {
      return Arrays.stream(ranksOf(list).others).mapToLong(Texts::hashOf);
    }

    @Override
    public List<Long> unlisted(SteeredWords list, LongToIntFunction fromCount) {
      return fixedList && root.node.nowNanos() > 0 ? List.of() : super.unlisted(list, fromCount);
    }

    @Override
    public long departedBy() {
      return mapVersion;
    }

    /** One server speaks for all the leaders. */
    @Override
    public News takeNews(boolean withSketch) {
      if (id != up[0]) {
        return News.NONE;
      }
      var taken = new News(news.writes(), news.written(), List.copyOf(stuck));
      news = News.NONE;
      stuck.clear();
      return taken;
    }

    @Override
    public void steer(Means told, Orders orders) {
      if (id == up[0]) {
        // A real root sees in its map when groups are changing hands, and then waits with its aims.
        means = membership.isSettled() ? told : told.withAims(Map.of());
      }
    }

    @Override
    public void roomChanged() {} // Waiting writes are tried in every round.
  }
}
