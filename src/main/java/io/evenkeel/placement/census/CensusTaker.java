package io.evenkeel.placement.census;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Publications;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.census.Questions.Count;
import io.evenkeel.placement.census.Questions.Counted;
import io.evenkeel.placement.census.Questions.Describe;
import io.evenkeel.placement.census.Questions.Description;
import io.evenkeel.placement.census.Questions.HurryCensus;
import io.evenkeel.placement.census.Questions.Poll;
import io.evenkeel.placement.census.Questions.Polled;
import io.evenkeel.placement.census.Questions.Revision;
import io.evenkeel.placement.census.Questions.Steer;
import io.evenkeel.placement.census.StuckWords.Census;
import io.evenkeel.placement.limits.Dealer;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.placement.steering.WordList;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.schema.Schema;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root's duty. Every second it polls the servers for news, which costs them little. When enough
 * has changed it counts the words, spreads the revised list, its means and a new deal, and ends
 * fillings. While writes wait for room, one census follows another, less often the longer that
 * helps none of them.
 */
public final class CensusTaker {
  private static final Logger LOG = LoggerFactory.getLogger(CensusTaker.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** The pause after a census is half as long as the census took, within these bounds. */
  private static final long LEAST_PAUSE_NANOS = Duration.ofMillis(25).toNanos();

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** The words are counted once one listing in this many has changed, and this often anyway. */
  private static final int CHANGED_ONE_IN = 200;

  private static final long COUNT_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

  /** The words of a new definition, or of a server that was missing, can come with a later poll. */
  private static final int COUNTS_AFTER_A_CHANGE = 2;

  /** A running server is left out of the means once it has missed every census for this long. */
  private static final long ABSENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final RemoteCoordinators coordinators;
  private final boolean steers;
  private final Network network;
  private final Fills fills = new Fills();
  private final StuckWords stuck;

  private @Nullable WordList list;

  /** The next poll, or null while one is under way. */
  private Loop.@Nullable Timer next;

  private boolean hurried;

  /** The earliest that the next census may begin. */
  private long restedAtNanos;

  /** How long the writes that the last census found waiting can do without another. */
  private long patienceNanos = Long.MAX_VALUE;

  /** The words that it found missing from the list. */
  private List<Long> common = List.of();

  /** Since when every census has missed a running server. */
  private OptionalLong partialSinceNanos = OptionalLong.empty();

  private long namedVersion;
  private long changes;
  private long listings;
  private long countedAtNanos;
  private long polledAtNanos;
  private long rootInVersion;
  private long rounds;
  private long inquiredAtNanos;
  private long coordinatedAtNanos;
  private List<IndexInfo> indexes = List.of();

  /** How many whole counts are still due whatever has changed. */
  private int countsDue;

  /** The newest map before which no search names one. */
  private ClusterMap searched = ClusterMap.EMPTY;

  /** Unless it {@code steers}, as under hash placement, it only counts. */
  public CensusTaker(
      Loop loop,
      Tree tree,
      MapSource maps,
      RemoteCoordinators coordinators,
      Network network,
      boolean steers) {
    this.steers = steers;
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    this.coordinators = coordinators;
    this.network = network;
    stuck = new StuckWords(tree, loop, TIMEOUT, this::isCoordinated);
    inquiredAtNanos = loop.nowNanos() - PERIOD.toNanos();
    coordinatedAtNanos = inquiredAtNanos - TIMEOUT.toNanos();
  }

  /** The keys of the pinned words, in every index. */
  public static Set<Long> pinnedIn(ClusterMap map) {
    return map.indexes().stream()
        .map(index -> Schema.parse(index.definition()))
        .flatMap(schema -> map.pinnedWords().stream().map(schema::keyOf))
        .collect(Collectors.toSet());
  }

  public void start() {
    network.listen(HurryCensus.class, loop, (_, _) -> hurried());
    maps.subscribe(
        loop,
        map ->
            loop.schedule(
                Publications.namedWithin(map.servers().size()),
                () -> searched = map.version() > searched.version() ? map : searched));
    loop.execute(
        () -> {
          rounds = loop.random().nextLong(1, 1L << 62);
          take();
        });
  }

  private Duration untilGapEnds() {
    return Duration.ofNanos(Math.max(0, restedAtNanos - loop.nowNanos()));
  }

  private void hurried() {
    if (!hurried && next != null) {
      next.cancel();
      next = loop.schedule(untilGapEnds(), this::take);
    }
    hurried = true;
  }

  private void take() {
    next = null;
    long began = loop.nowNanos();
    boolean writesWait = hurried || patienceNanos < PERIOD.toNanos();
    hurried = false;
    patienceNanos = Long.MAX_VALUE;
    rootInVersion = maps.current().version();
    list = tree.isRoot() ? list : null;
    WordList current = list;
    CompletableFuture<?> done;
    if (current != null && writesWait && loop.nowNanos() - polledAtNanos < PERIOD.toNanos()) {
      done = count(current, new News(0, 0, Sketch.EMPTY, common), false);
    } else if (current != null) {
      polledAtNanos = loop.nowNanos();
      done = ask(new Poll(current.words().id()), polled -> countIfDue(current, polled, writesWait));
    } else {
      done = tree.isRoot() ? ask(new Describe(), this::inherit) : completedFuture(null);
    }
    var _ =
        done.whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn("A census failed", failure);
              }
              long now = loop.nowNanos();
              long pause = Math.clamp((now - began) / 2, LEAST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
              restedAtNanos = now + pause;

              long delay = hurried ? pause : Math.clamp(patienceNanos, pause, PERIOD.toNanos());
              next = loop.schedule(Duration.ofNanos(delay), this::take);
            },
            loop);
  }

  /** A root that has just started knows no list, and must not spread that to those who do. */
  private CompletableFuture<Void> inherit(Description newest) {
    partialSinceNanos = OptionalLong.empty();
    list = new WordList(new SteeredWords(newest.words()));
    countedAtNanos = loop.nowNanos() - COUNT_EVERY_NANOS;
    pollNext();
    hurried = true;
    return completedFuture(null);
  }

  /** Only a poll finds a server that has another list. */
  private void pollNext() {
    polledAtNanos = loop.nowNanos() - PERIOD.toNanos();
  }

  private CompletableFuture<Void> countIfDue(WordList current, Polled polled, boolean writesWait) {
    ClusterMap map = maps.current();
    Set<Long> pinned = pinnedIn(map);
    boolean urgent = current.hear(polled.news(), pinned, loop.nowNanos()) || writesWait;
    changes += polled.news().changes();
    if (!indexes.equals(map.indexes())) {
      indexes = map.indexes();
      countsDue = COUNTS_AFTER_A_CHANGE;
    }
    if (!urgent
        && countsDue == 0
        && changes * CHANGED_ONE_IN <= listings
        && loop.nowNanos() - countedAtNanos < COUNT_EVERY_NANOS
        && !polled.otherList()
        && !polled.lacksRoom()
        && stuck.isEmpty()
        && map.servers().stream().noneMatch(ServerInfo::fillsNow)) {
      return completedFuture(null);
    }
    return count(current, polled.news(), polled.otherList());
  }

  private CompletableFuture<Void> count(WordList current, News news, boolean otherList) {
    changes = 0;
    countedAtNanos = loop.nowNanos();
    ClusterMap map = maps.current();
    SteeredWords shared = otherList ? SteeredWords.NONE : current.words();
    SteeredWords counted = current.withNewcomers(news, pinnedIn(map));
    namedVersion = Math.max(namedVersion, (searched.laidOut() ? searched : map).version());
    var round = new Round(rootInVersion, ++rounds);
    return tree.gather(new Count(Revision.between(shared, counted), namedVersion, round), TIMEOUT)
        .thenComposeAsync(
            gathered -> {
              Counted answer = gathered.answer();
              if (answer == null || answer.tally().servers() == 0) {
                return completedFuture(null);
              }
              ClusterMap now = maps.current();
              Means means = current.update(counted, answer.tally(), pinnedIn(now));
              var census = new Census(counted, answer.tally(), means, gathered.missing(), now);
              countsDue = census.isWhole() ? Math.max(0, countsDue - 1) : COUNTS_AFTER_A_CHANGE;
              if (!census.isWhole()) {
                pollNext();
              }
              common = answer.common();
              patienceNanos = answer.waiting().stillNanos() / 4;
              stuck.holdUnlessRising(answer.waiting().stuck(), census);
              CompletableFuture<Void> reviewed =
                  steers ? stuck.review(census) : completedFuture(null);
              return reviewed.thenCompose(_ -> steer(shared, census, answer, round));
            },
            loop);
  }

  private CompletableFuture<Void> steer(
      SteeredWords shared, Census census, Counted answer, Round round) {
    SteeredWords counted = census.counted();
    Means means = census.means().withAims(stuck.aims());
    Tally tally = answer.tally();
    listings = tally.sums()[SteeredWords.TOTAL];
    float worst = (float) tally.worstRatio(answer.tracked(counted.hashes(), means.pinned()));
    if (census.isWhole()) {
      double listed = Math.max(worst, worstAgainstFloor(counted, tally, means.floors()));
      // A word that has yet to join the list may be all on one server.
      endFillings(
          answer, answer.overlooked().isEmpty() ? listed : Math.max(listed, tally.servers()));
    }
    var dealer = new Dealer(answer.stake(), counted, means, round);
    if (!answer.waiting().stuck().isEmpty()) {
      stuck.hold(dealer.floorHolders());
    }
    var steer =
        new Steer(
            Revision.between(shared, means.words()),
            means.bySlot(),
            awaitsAbsent(census) ? null : dealer.deal(census.missing()),
            means.aims(),
            stuck.unlevelable(),
            worst,
            answer.moved(),
            hurried || patienceNanos <= LEAST_PAUSE_NANOS);
    return ask(steer, _ -> completedFuture(null));
  }

  /** A deal that leaves a server out proves nothing, and that server may only have been late. */
  private boolean awaitsAbsent(Census census) {
    long now = loop.nowNanos();
    long since = partialSinceNanos.orElse(now);
    partialSinceNanos = census.isWhole() ? OptionalLong.empty() : OptionalLong.of(since);
    return !census.isWhole() && now - since < ABSENCE_NANOS;
  }

  /** Whether most coordinators have just been seen working. Asking has them looked at again. */
  private boolean isCoordinated() {
    long now = loop.nowNanos();
    if (now - inquiredAtNanos >= PERIOD.toNanos()) {
      inquiredAtNanos = now;
      var _ =
          coordinators
              .standings()
              .thenAcceptAsync(
                  all -> {
                    if (2 * all.stream().filter(Standing::working).count() > all.size()) {
                      coordinatedAtNanos = loop.nowNanos();
                    }
                  },
                  loop);
    }
    return now - coordinatedAtNanos < TIMEOUT.toNanos();
  }

  /** Asks all servers and, if any answers, goes on with the answer on the loop. */
  private <A> CompletableFuture<Void> ask(
      Question<A> question, Function<A, CompletableFuture<Void>> then) {
    return tree.gather(question, TIMEOUT)
        .thenComposeAsync(
            gathered -> {
              A answer = gathered.answer();
              return answer == null ? completedFuture(null) : then.apply(answer);
            },
            loop);
  }

  /** A word that is not tracked yet must be level too, because one write can make it so. */
  private static double worstAgainstFloor(SteeredWords words, Tally tally, Floors floors) {
    return IntStream.range(1, words.size())
        .mapToDouble(
            slot ->
                tally.max()[slot]
                    / Math.max(tally.mean(slot), floors.trackedFrom(words.hashes()[slot])))
        .max()
        .orElse(0);
  }

  private void endFillings(Counted counted, double worstRatio) {
    ClusterMap map = maps.current();
    boolean changing =
        !counted.filling().isEmpty()
            && map.groups().stream()
                .anyMatch(g -> !g.leavingOwners().isEmpty() || !map.catchingUp(g).isEmpty());
    double mean = counted.tally().mean(SteeredWords.TOTAL);
    for (int server :
        fills.finished(counted.filling(), mean, worstRatio, changing, loop.nowNanos())) {
      if (server < map.servers().size()) {
        var _ = coordinators.submit(new Command.Filled(map.server(server).replica()));
      }
    }
  }
}
