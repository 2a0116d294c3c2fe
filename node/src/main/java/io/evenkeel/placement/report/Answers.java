package io.evenkeel.placement.report;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.bank.Orders;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.placement.counts.WordCounts;
import io.evenkeel.placement.counts.WriteQueue;
import io.evenkeel.placement.report.Questions.Count;
import io.evenkeel.placement.report.Questions.CountEach;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.Counted;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.report.Questions.Describe;
import io.evenkeel.placement.report.Questions.Description;
import io.evenkeel.placement.report.Questions.Name;
import io.evenkeel.placement.report.Questions.NameUnlevelable;
import io.evenkeel.placement.report.Questions.Names;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.runtime.Loop;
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

  private static final Duration SAMPLED_EVERY = Duration.ofSeconds(10);

  /**
   * What this server has done as a leader.
   *
   * @param moved the listings moved so far in its groups
   * @param waited the writes that have waited for balance
   */
  public record Leading(LongSupplier moved, LongSupplier waited) {}

  private final int self;
  private final Loop loop;
  private final WriteQueue writes;
  private final MapSource maps;
  private final Loads loads;
  private final ShareCounter counter;

  private final Leading leading;

  private final History history = new History();
  private final ShapeCache<BalanceRoles> roles = new ShapeCache<>(BalanceRoles::new);
  private Orders orders = Orders.NONE;
  private long steeredAtNanos;

  public Answers(
      int self,
      Loop loop,
      WriteQueue writes,
      MapSource maps,
      Loads loads,
      ShareCounter counter,
      Leading leading) {
    this.self = self;
    this.loop = loop;
    this.writes = writes;
    this.maps = maps;
    this.loads = loads;
    this.counter = counter;

    this.leading = leading;

    steeredAtNanos = loop.nowNanos() - Duration.ofDays(365).toNanos();
  }

  public void registerWith(Tree tree) {
    loop.every(SAMPLED_EVERY, this::sample);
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
                counter::nearlyCaughtUp,
                counts ->
                    new CountsBy(
                        each.without().contains(self) ? Map.of() : counts.byGroup(each.words()))),
        CountsBy::merge);
    tree.register(Name.class, loop, name -> completedFuture(names(name.words())), Names::merge);
    tree.register(
        NameUnlevelable.class,
        loop,
        _ -> completedFuture(new Names(orders.unlevelable())),
        Names::merge);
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
    return maps.atLeast(count.mapVersion())
        .thenComposeAsync(_ -> whenExact(_ -> count(count)), loop);
  }

  /** Takes the steward's latest orders. */
  public void told(Orders next) {
    loop.requireInLoop();
    orders = next;
    steeredAtNanos = loop.nowNanos();
    sample();
  }

  private void sample() {
    history.add(orders.worstRatio(), orders.moved(), loop.nowNanos());
  }

  private Description describe() {
    long now = loop.nowNanos();
    var excusedCaps = new HashMap<Long, Integer>();
    loads
        .means()
        .aims()
        .forEach(
            (word, aim) -> {
              if (aim.excused() && !orders.pending().contains(word)) {
                excusedCaps.put(word, aim.cap());
              }
            });
    return new Description(
        loads.means().words().hashes(),
        history.samples(now),
        Duration.ofNanos(now - steeredAtNanos).toMillis(),
        excusedCaps);
  }

  private Counted count(Count count) {
    var words = new SteeredWords(count.words());
    ClusterMap map = maps.current();
    ClusterMap asOf = maps.at(count.mapVersion());
    counter.mapChanged(map);
    var _ = exactCounts();
    BalanceRoles now = roles.in(map);
    boolean sharing = now.isSharing(self) && !count.without().contains(self);
    int[] counts =
        counter.ledger().countsAsOf(words, ShareCounter.generationsIn(asOf == null ? map : asOf));
    Floors floors = loads.means().floors();
    LongToIntFunction overFrom = word -> Caps.at(floors.trackedFrom(word)) + 1;
    return new Counted(
        sharing
            ? WordTally.of(self, counts)
            : now.isCounted(self) ? WordTally.ofLeaving(self, counts) : WordTally.NONE,
        leading.moved().getAsLong(),
        leading.waited().getAsLong(),
        sharing && map.server(self).filling() ? List.of(self) : List.of(),
        CountedEdition.of(map.indexes()).stream().map(CountedEdition::wordSpace).toList(),
        now.isCounted(self) ? counter.counts().unsteered(words, overFrom) : List.of());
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
