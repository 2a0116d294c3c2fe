package io.evenkeel.placement.census;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.census.Questions.Count;
import io.evenkeel.placement.census.Questions.CountEach;
import io.evenkeel.placement.census.Questions.CountGroups;
import io.evenkeel.placement.census.Questions.Counted;
import io.evenkeel.placement.census.Questions.CountsBy;
import io.evenkeel.placement.census.Questions.Describe;
import io.evenkeel.placement.census.Questions.Description;
import io.evenkeel.placement.census.Questions.Name;
import io.evenkeel.placement.census.Questions.NameUnlevelable;
import io.evenkeel.placement.census.Questions.Names;
import io.evenkeel.placement.census.Questions.Poll;
import io.evenkeel.placement.census.Questions.Polled;
import io.evenkeel.placement.census.Questions.Steer;
import io.evenkeel.placement.census.Questions.Waiting;
import io.evenkeel.placement.claims.Desk;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.placement.counts.WordCounts;
import io.evenkeel.placement.counts.WriteQueue;
import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.limits.Stake;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.Schema;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/** One server's answers to the questions that come down the tree. */
public final class Answers {
  /** A server that is still counting after this long is named as missing, and holds nobody up. */
  private static final Duration RECOUNT_PATIENCE = Duration.ofMillis(200);

  /**
   * What this server has done as a leader.
   *
   * @param moved the listings moved so far in its groups
   * @param waited the writes that have waited for balance
   * @param waiting takes what is known of those that wait now
   * @param requests asks for censuses on their behalf
   */
  public record Leading(
      LongSupplier moved,
      LongSupplier waited,
      Supplier<Waiting> waiting,
      CensusRequests requests) {}

  /** Hears that new means have come. */
  @FunctionalInterface
  public interface Listener {
    void steered(boolean newList);
  }

  private final int self;
  private final Loop loop;
  private final WriteQueue writes;
  private final MapSource maps;
  private final Loads loads;
  private final ShareCounter counter;
  private final Desk desk;
  private final Leading leading;
  private final Listener listener;
  private final History history = new History();
  private Names unlevelable = Names.NONE;
  private long steeredAtNanos;

  public Answers(
      int self,
      Loop loop,
      WriteQueue writes,
      MapSource maps,
      Loads loads,
      ShareCounter counter,
      Desk desk,
      Leading leading,
      Listener listener) {
    this.self = self;
    this.loop = loop;
    this.writes = writes;
    this.maps = maps;
    this.loads = loads;
    this.counter = counter;
    this.desk = desk;
    this.leading = leading;
    this.listener = listener;
    steeredAtNanos = loop.nowNanos() - Duration.ofDays(365).toNanos();
  }

  public void registerWith(Tree tree) {
    tree.register(Poll.class, loop, poll -> completedFuture(poll(poll)), Polled::merge);
    tree.register(Steer.class, loop, steer -> completedFuture(steer(steer)), Boolean::logicalAnd);
    tree.register(Describe.class, loop, _ -> completedFuture(describe()), Description::merge);
    tree.register(Count.class, loop, this::countOnceMapHasCome, Counted::merge);
    tree.register(
        CountEach.class,
        loop,
        each -> whenExact(counts -> countHere(counts, each.words())),
        CountsBy::merge);
    tree.register(
        CountGroups.class,
        loop,
        each ->
            whenExact(
                counter::nearlyCaughtUp, counts -> new CountsBy(counts.byGroup(each.words()))),
        CountsBy::merge);
    tree.register(Name.class, loop, name -> completedFuture(names(name.words())), Names::merge);
    tree.register(NameUnlevelable.class, loop, _ -> completedFuture(unlevelable), Names::merge);
  }

  private <A> CompletableFuture<A> whenExact(Function<WordCounts, A> answer) {
    return whenExact(this::caughtUp, answer);
  }

  private <A> CompletableFuture<A> whenExact(
      Supplier<CompletableFuture<Void>> caughtUp, Function<WordCounts, A> answer) {
    // A map that the counter has yet to see can start a recount, which empties the counts.
    counter.mapChanged(maps.current());
    CompletableFuture<Void> exact = counter.exact();
    CompletableFuture<Void> recounted =
        exact.isDone() ? exact : exact.applyToEither(loop.after(RECOUNT_PATIENCE), _ -> null);
    return recounted
        .thenCompose(_ -> caughtUp.get())
        .thenApplyAsync(_ -> answer.apply(exactCounts()), loop);
  }

  private CompletableFuture<Void> caughtUp() {
    return completedFuture(counter).thenComposeAsync(ShareCounter::caughtUp, writes);
  }

  private WordCounts exactCounts() {
    if (!counter.exact().isDone()) {
      throw new IllegalStateException("the words are being counted again");
    }
    return counter.counts();
  }

  private CompletableFuture<Counted> countOnceMapHasCome(Count count) {
    Supplier<CompletableFuture<Void>> caughtUp =
        count.round() == null ? this::caughtUp : () -> departuresCounted(count.mapVersion());
    return maps.atLeast(count.mapVersion())
        .thenComposeAsync(_ -> whenExact(caughtUp, _ -> count(count)), loop);
  }

  /**
   * Writes may be waiting for a census, and those that are not counted yet still hold their room.
   * So it waits only for moves, of which it would have to assume the worst, and not for long.
   */
  private CompletableFuture<Void> departuresCounted(long mapVersion) {
    ClusterMap asOf = maps.at(mapVersion);
    return asOf != null && Arrays.stream(counter.departedBy(asOf)).sum() > 0
        ? counter.nearlyCaughtUp()
        : completedFuture(null);
  }

  private Polled poll(Poll poll) {
    Means means = loads.means();
    boolean otherList = poll.listId() != means.words().id();
    // A server that has just started has no list, and would name every common word.
    LongToIntFunction commonFrom = otherList ? _ -> Integer.MAX_VALUE : means.floors()::steeredFrom;
    return new Polled(counter.takeNews(commonFrom), otherList, desk.isShort());
  }

  private boolean steer(Steer steer) {
    leading.requests().expect(steer.continues());
    SteeredWords before = loads.means().words();
    SteeredWords words = steer.words().applyTo(before);
    if (words == null) {
      return false;
    }
    unlevelable = new Names(steer.unlevelable());
    if (steer.deal() != null) {
      desk.take(steer.deal(), words);
    }
    loads.steer(
        Means.of(words, steer.means(), CensusTaker.pinnedIn(maps.current()))
            .withAims(steer.aims()));
    listener.steered(words.id() != before.id());
    steeredAtNanos = loop.nowNanos();
    history.add(steer.worstRatio(), steer.moved(), steeredAtNanos);
    return true;
  }

  private Description describe() {
    long now = loop.nowNanos();
    var excusedCaps = new HashMap<Long, Integer>();
    loads
        .means()
        .aims()
        .forEach(
            (word, aim) -> {
              if (aim.excused()) {
                excusedCaps.put(word, aim.cap());
              }
            });
    return new Description(
        loads.means().words().hashes(),
        history.samples(now),
        Duration.ofNanos(now - steeredAtNanos).toMillis(),
        excusedCaps);
  }

  /** A draining server is left out: it would pull the mean down and make the rest look full. */
  private Counted count(Count count) {
    SteeredWords words = count.words().applyTo(loads.means().words());
    if (words == null) {
      throw new IllegalStateException("this server has another list");
    }
    ClusterMap map = maps.current();
    ClusterMap asOf = maps.at(count.mapVersion());
    counter.mapChanged(map);
    var _ = exactCounts();
    Stake stake = Stake.NONE;
    Round round = count.round();
    if (round != null) {
      if (asOf == null) {
        throw new IllegalStateException("the census's map is out of date");
      }
      stake = desk.stake(round, words, asOf).without(words, counter.departedBy(asOf));
      loads.censusTaken();
      leading.requests().counted();
    }
    boolean up = self < map.servers().size() && map.server(self).state() == ServerInfo.State.UP;
    if (!up && round != null) {
      counter.ledger().revoke(); // The deal will be made without this stake.
    }
    int[] counts = desk.countsAsOf(words, asOf == null ? map : asOf);
    Floors floors = loads.means().floors();
    // A server that has just started has no list, and would name every common word.
    boolean namesCommon = round != null && count.words().fromListId() == loads.means().words().id();
    LongToIntFunction overFrom = word -> Deal.capAt(floors.trackedFrom(word)) + 1;
    List<Long> outside =
        up
            ? counter.counts().unsteered(words, namesCommon ? floors::steeredFrom : overFrom)
            : List.of();
    return new Counted(
        up ? Tally.of(self, counts) : Tally.NONE,
        up ? stake : Stake.NONE,
        leading.moved().getAsLong(),
        leading.waited().getAsLong(),
        up && map.server(self).filling() ? Map.of(self, counts[SteeredWords.TOTAL]) : Map.of(),
        map.indexes().stream().map(index -> Schema.parse(index.definition()).wordSpace()).toList(),
        outside.stream().filter(word -> counter.count(word) >= overFrom.applyAsInt(word)).toList(),
        namesCommon ? outside : List.of(),
        round == null ? Waiting.NONE : leading.waiting().get());
  }

  private CountsBy countHere(WordCounts counts, long[] words) {
    return new CountsBy(Map.of(self, Arrays.stream(words).mapToInt(counts::count).toArray()));
  }

  private Names names(long[] words) {
    var names = new HashMap<Long, String>();
    for (long word : words) {
      String name = counter.counts().name(word);
      if (name != null) {
        names.put(word, name);
      }
    }
    return new Names(names);
  }
}
