package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Loop;
import io.evenkeel.statistics.Publisher.ServingIndex;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts an edition's terms on all servers. One question brings the commonest with their spellings.
 * If there are more, each server keeps a {@link Tally} of all its terms, and the root sums those
 * one range of keys at a time. So the sums are exact, and no message grows with the vocabulary.
 */
final class Census {

  /**
   * Asks each server for the counts of the shares that fall to it.
   *
   * @param mapVersion as of which all count, so that a listing that moves is counted once. A server
   *     that cannot gives no answer. With 0, each counts what it has
   * @param recount names the tally that each is to keep, if any
   * @param excused see {@link Counters}
   */
  @Tag("Publisher$AskCounts")
  record AskCounts(
      Edition edition,
      @Since(16) Long mapVersion,
      @Since(17) @Nullable Long recount,
      @Since(Counters.LEVEL) @Nullable List<Integer> excused)
      implements Question<TermCounts> {
    AskCounts(
        Edition edition, Long mapVersion, @Nullable Long recount, @Nullable List<Integer> excused) {
      this.edition = edition;
      this.mapVersion = Objects.requireNonNullElse(mapVersion, 0L);
      this.recount = recount;
      this.excused = excused;
    }

    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** Asks each server for a range of its tally. The answer may end before {@code to}. */
  @Since(17)
  record AskRange(Edition edition, long recount, long from, long to, int mostTerms)
      implements Question<Range> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  @Since(17)
  record Range(KeyedCounts counts, int mostTerms) {
    Range plus(Range other) {
      return new Range(counts.plus(other.counts, mostTerms), mostTerms);
    }
  }

  /**
   * What is to be counted.
   *
   * @param mapVersion as in {@link AskCounts}
   * @param timeout for each question
   * @param rareExpected whether the last count had more terms than are spelled out
   * @param canLack whether a count without those servers is of use. It is called in the loop
   */
  record Order(
      Edition edition,
      long mapVersion,
      List<Integer> excused,
      Duration timeout,
      Limit spelled,
      RareLimit rare,
      boolean rareExpected,
      Predicate<List<Integer>> canLack) {}

  /** {@code missing} are the ids of the servers that some of it lacks. */
  record Result(TermCounts counts, @Nullable RareCounts rare, List<Integer> missing) {}

  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Executor counting;
  private final Tallies tallies;

  /** Makes this server answer. Counting and summing run on the executor. */
  Census(Loop loop, Tree tree, MapSource maps, ServingIndex index, Executor counting) {
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    this.counting = counting;
    tallies = new Tallies(loop, counting);
    tree.register(
        AskCounts.class,
        counting,
        ask ->
            mapFor(ask)
                .thenApplyAsync(
                    asOf ->
                        index.read(
                            ask.edition, counters(ask, asOf), served -> countOwn(ask, served)),
                    counting),
        (some, more) -> some.plus(more, passedUp()));
    tree.register(
        AskRange.class,
        counting,
        ask -> completedFuture(new Range(tallies.range(ask), ask.mostTerms)),
        Range::plus);
  }

  private Limit passedUp() {
    return Limit.passedUp(maps.current().indexes().size());
  }

  private CompletableFuture<ClusterMap> mapFor(AskCounts ask) {
    long version = ask.mapVersion;
    if (version == 0) {
      return completedFuture(maps.current());
    }
    ServerInfo root = tree.root();
    if (root != null) {
      maps.heard(root.address(), version);
    }
    return maps.atLeast(version)
        .thenApply(
            _ ->
                Optional.ofNullable(maps.at(version))
                    .orElseThrow(() -> ApiException.blocked("that map is no longer kept")));
  }

  private static Counters counters(AskCounts ask, ClusterMap asOf) {
    if (ask.excused == null && ask.mapVersion != 0 && asOf.featureLevel() >= Counters.LEVEL) {
      throw ApiException.blocked("a server that has just started passed the question on in part");
    }
    return new Counters(asOf, Objects.requireNonNullElse(ask.excused, List.of()));
  }

  private TermCounts countOwn(AskCounts ask, ServedListings served) {
    if (ask.mapVersion != 0 && !served.whole()) {
      throw ApiException.blocked("some shares cannot be counted as of that map");
    }
    if (ask.recount == null) {
      return TermCounts.of(served.segments(), passedUp());
    }
    return tallies.fill(
        ask.edition, ask.recount, tally -> TermCounts.of(served.segments(), passedUp(), tally));
  }

  /** Gives nothing if too many servers were missing. To be called in the loop. */
  CompletableFuture<Optional<Result>> take(Order order) {
    return take(order, order.rareExpected);
  }

  private CompletableFuture<Optional<Result>> take(Order order, boolean tallied) {
    Long recount = tallied ? loop.random().nextLong() : null;
    return tree.gather(
            new AskCounts(order.edition, order.mapVersion, recount, order.excused), order.timeout)
        .thenComposeAsync(
            gathered -> {
              TermCounts all = gathered.answer();
              if (all == null || !order.canLack.test(gathered.missing())) {
                return completedFuture(Optional.empty());
              }
              TermCounts spelled = all.commonest(order.spelled);
              if (spelled.floor() == 0) {
                return completedFuture(Optional.of(new Result(spelled, null, gathered.missing())));
              }
              return recount == null
                  ? take(order, true)
                  : new Summing(order, recount, spelled, gathered.missing()).next();
            },
            loop);
  }

  /** The root's way through the keys. Its steps follow one another, on two threads. */
  private final class Summing {
    private final Order order;
    private final long recount;
    private final TermCounts spelled;
    private final Set<Integer> missing;
    private final RareCounts.Builder rare;

    /** By key. The first question's sums lack each server on which a term is rare. */
    private final LongLongHashMap spelledCounts = new LongLongHashMap();

    private long from;
    private long termsSoFar;

    Summing(Order order, long recount, TermCounts spelled, Collection<Integer> missing) {
      this.order = order;
      this.recount = recount;
      this.spelled = spelled;
      this.missing = new TreeSet<>(missing);
      rare = new RareCounts.Builder(order.rare.terms(), order.rare.termsInAPart());
      spelled.forEachKey(spelledCounts::put);
    }

    CompletableFuture<Optional<Result>> next() {
      if (from == KeyedCounts.END_OF_KEYS) {
        return CompletableFuture.supplyAsync(() -> Optional.of(result()), counting);
      }
      var ask = new AskRange(order.edition, recount, from, likelyEnd(), order.rare.termsInARange());
      return tree.gather(ask, order.timeout).thenComposeAsync(this::heard, loop);
    }

    /** Where a range is nearly full, so that servers send little that is then cut off. */
    private long likelyEnd() {
      double keysPerTerm = termsSoFar == 0 ? KeyedCounts.END_OF_KEYS : from / (double) termsSoFar;
      double end = from + 1 + 0.95 * order.rare.termsInARange() * keysPerTerm;
      return (long) Math.min(KeyedCounts.END_OF_KEYS, end);
    }

    private CompletableFuture<Optional<Result>> heard(Gathered<Range> gathered) {
      missing.addAll(gathered.missing());
      Range range = gathered.answer();
      return range == null || !order.canLack.test(List.copyOf(missing))
          ? completedFuture(Optional.empty())
          : CompletableFuture.runAsync(() -> add(range.counts), counting).thenCompose(_ -> next());
    }

    private void add(KeyedCounts range) {
      for (var each = new KeyedCounts.Cursor(range.packed()); each.present(); each.advance()) {
        long known = spelledCounts.get(each.key);
        if (known == 0) {
          rare.add(each.key, each.count);
        } else {
          spelledCounts.put(each.key, Math.max(known, each.count));
        }
      }
      from = range.end();
      termsSoFar += range.terms();
    }

    private Result result() {
      return new Result(spelled.withCounts(spelledCounts::get), rare.build(), List.copyOf(missing));
    }
  }
}
