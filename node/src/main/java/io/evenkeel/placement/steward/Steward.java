package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.bank.Bank;
import io.evenkeel.placement.bank.Bank.Survey;
import io.evenkeel.placement.bank.Beat;
import io.evenkeel.placement.bank.Office;
import io.evenkeel.placement.bank.Orders;
import io.evenkeel.placement.report.Questions.CountEach;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.report.Questions.LevelWithout;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Waivers;
import io.evenkeel.placement.steering.WordList;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.Schema;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks at the bank's figures once a second, and more often while a word holds up writes. */
public final class Steward {
  private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUICK_NANOS = Duration.ofMillis(100).toNanos();

  /** A new term costs every link a whole statement and bulletin. */
  private static final long TERM_GAP_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A term raises no cap until every server has answered or is late, and a large cluster has
   * servers that come and go. So those end a term only after this long for each server.
   */
  private static final long LEFT_ALONE_NANOS = Duration.ofMillis(8).toNanos();

  /** A term is ended no sooner than this to drop words, or to get round a late server. */
  private static final long LEAST_TERM_NANOS = Duration.ofSeconds(5).toNanos();

  /** So it is if that did not help, or if there are few words to drop. */
  private static final long USUAL_TERM_NANOS = Duration.ofMinutes(1).toNanos();

  /** More than the risers that come and go. */
  private static final int MANY_WORDS = 4_000;

  /** No counter overflows in this time. */
  private static final long LONGEST_TERM_NANOS = Duration.ofDays(1).toNanos();

  private final Loop loop;
  private final Tree tree;
  private final Supplier<ClusterMap> maps;
  private final RemoteCoordinators coordinators;
  private final Office office;
  private final boolean steers;
  private final Fills fills = new Fills();
  private final ShapeCache<BalanceRoles> roles = new ShapeCache<>(BalanceRoles::new);
  private final WordList list = new WordList();
  private final StuckWords stuck;
  private final Drains drains;
  private final TrioSwaps trios;
  private final Beat terms;
  private final Beat reviews;

  /** The servers that the next term is for. It is empty unless this one is the root. */
  private int[] servers = {};

  /** Whether the servers have changed since the term was opened. It then proves no filling over. */
  private boolean termIsDue;

  private @Nullable Bank bank;
  private long openedAtNanos;

  /** When all servers were last in time, or the term was opened. */
  private long wholeAtNanos;

  private List<Integer> shunned = List.of();
  private boolean openedForLateness;
  private boolean reviewing;
  private Set<Integer> filling = Set.of();
  private boolean lackedCopies;
  private int counted;

  /** Whether the bank has been sound during this filling, which is when claims begin again. */
  private boolean claimsHaveBegun;

  private long inquiredAtNanos;
  private long coordinatedAtNanos;

  /**
   * Unless it {@code steers}, as under hash placement, no word is stuck. {@code withAmpleDisks}
   * tells which of some servers can take another group.
   */
  public Steward(
      Loop loop,
      Tree tree,
      Supplier<ClusterMap> maps,
      RemoteCoordinators coordinators,
      Office office,
      Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks,
      boolean steers) {
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    this.coordinators = coordinators;
    this.office = office;
    this.steers = steers;
    Consumer<Command> submit =
        command -> {
          var _ = coordinators.submit(command);
        };
    var regrouping = new Regrouping(loop, withAmpleDisks, submit);
    trios = new TrioSwaps(loop, tree, withAmpleDisks, submit);
    stuck = new StuckWords(tree, loop, TIMEOUT, this::isCoordinated, regrouping);
    drains = new Drains(tree, loop, TIMEOUT, stuck);
    tree.register(
        LevelWithout.class,
        loop,
        asked -> completedFuture(mayDrain(asked.server())),
        Boolean::logicalAnd);
    terms = new Beat(loop, LONGEST_TERM_NANOS, () -> open(new long[0]));
    reviews = new Beat(loop, PERIOD_NANOS, this::review);
    inquiredAtNanos = loop.nowNanos() - PERIOD_NANOS;
    coordinatedAtNanos = inquiredAtNanos - TIMEOUT.toNanos();
  }

  /** The keys of the pinned words, in every index. */
  public static Set<Long> pinnedIn(ClusterMap map) {
    return map.indexes().stream()
        .flatMap(index -> Schema.parse(index.definition()).counted().stream())
        .flatMap(schema -> map.pinnedWords().stream().map(schema::keyOf))
        .collect(Collectors.toSet());
  }

  /**
   * Opens a term for these servers, or ends this one's duties if there are none.
   *
   * @param urgent false if the last term can go on, since servers have only gone silent or come
   *     back
   */
  public void lead(int[] running, boolean urgent) {
    loop.requireInLoop();
    servers = running;
    termIsDue = true;
    if (running.length == 0) {
      bank = null;
      office.resign();
    } else {
      long each = urgent ? Duration.ofMillis(1).toNanos() / 2 : LEFT_ALONE_NANOS;
      terms.after(TERM_GAP_NANOS + each * running.length);
      reviews.after(PERIOD_NANOS);
    }
  }

  private void open(long[] dropped) {
    if (servers.length > 0) {
      termIsDue = false;
      openedAtNanos = loop.nowNanos();
      wholeAtNanos = openedAtNanos;
      bank = office.open(maps.get().version(), servers, shunned, dropped);
      bank.onStuck(() -> reviews.sparinglyAfter(QUICK_NANOS));
    }
  }

  /** Hears that the pinned words have changed. */
  public void pinsChanged() {
    loop.requireInLoop();
    if (bank != null) {
      reviews.after(0);
    }
  }

  private boolean mayDrain(int server) {
    Survey survey = bank == null ? null : bank.survey();
    ClusterMap map = maps.get();
    boolean may =
        !steers || drains.mayStart(server, map, survey == null ? null : stateOf(survey, map));
    if (!may) {
      reviews.after(5 * QUICK_NANOS);
    }
    return may;
  }

  private static StuckWords.State stateOf(Survey survey, ClusterMap map) {
    Means means = Means.of(survey.words(), survey.tally().means(), pinnedIn(map));
    return new StuckWords.State(survey.tally(), means, survey.whole(), map);
  }

  private void review() {
    Bank current = bank;
    if (current == null || reviewing) {
      return;
    }
    ClusterMap map = maps.get();

    News news = current.takeNews();
    list.wanted(news, pinnedIn(map), loop.nowNanos()).forEach(current::list);
    Survey survey = current.survey();
    if (survey == null) {
      getRoundLateServers(current);
      return;
    }
    StuckWords.State state = stateOf(survey, map);
    stuck.holdUnlessRising(news.stuck(), state);
    reviewing = true;
    var _ =
        (steers ? drains.review(state) : CompletableFuture.<Void>completedFuture(null))
            .thenRun(() -> conclude(current, state, survey.moved()))
            .whenComplete(
                (_, failure) -> {
                  reviewing = false;
                  if (failure != null) {
                    LOG.warn("A review of the words failed", failure);
                  }
                });
  }

  private void conclude(Bank current, StuckWords.State state, long moved) {
    if (!current.equals(bank)) {
      return;
    }
    Means means = state.means();
    WordTally tally = state.tally();
    double worst = tally.worstRatio(tally.tracked(means.words().hashes(), means.pinned()));
    List<Long> pinned = means.pinned().stream().sorted().toList();
    Waivers waivers = stuck.waivers(state);
    current.order(
        new Orders(
            pinned,
            stuck.aims(),
            stuck.unlevelable(),
            (float) worst,
            moved,
            stuck.pending(state),
            list.rising(means, tally, loop.nowNanos()),
            waivers));
    if (stuck.holdsWrites() || !waivers.equals(Waivers.NONE)) {
      reviews.after(QUICK_NANOS);
    }
    endFillings(current, state, worst);
    trios.see(state, stuck.aims().isEmpty() && drains.isIdle());
    if (state.whole()) {
      openedForLateness = false;
      wholeAtNanos = loop.nowNanos();
      dropWords(current, state);
    } else {
      getRoundLateServers(current);
    }
  }

  private void dropWords(Bank current, StuckWords.State state) {
    long age = loop.nowNanos() - openedAtNanos;
    if (age >= LEAST_TERM_NANOS) {
      long[] unwanted =
          list.unwanted(state.means(), state.tally()).filter(current::mayDrop).toArray();
      if (unwanted.length
          > (age < USUAL_TERM_NANOS || current.isPressed()
              ? Math.max(MANY_WORDS, state.means().words().size() / 3)
              : 0)) {
        open(unwanted);
      }
    }
  }

  /** A server may also be silent because it has joined the term of a root that was replaced. */
  private void getRoundLateServers(Bank current) {
    boolean otherHosts = !shunned.containsAll(current.lateHosts());
    long least = openedForLateness && !otherHosts ? USUAL_TERM_NANOS : LEAST_TERM_NANOS;
    if (loop.nowNanos() - (otherHosts ? openedAtNanos : wholeAtNanos) >= least
        && loop.nowNanos() - openedAtNanos >= LEFT_ALONE_NANOS * servers.length) {
      shunned =
          Stream.concat(current.lateHosts().stream(), shunned.stream())
              .distinct()
              .limit(servers.length / 2)
              .toList();
      openedForLateness = true;
      terms.after(0);
    }
  }

  private void endFillings(Bank current, StuckWords.State state, double worstTracked) {
    ClusterMap map = state.map();
    Set<Integer> before = filling;
    filling =
        map.servers().stream()
            .filter(ServerInfo::fillsNow)
            .map(ServerInfo::id)
            .collect(Collectors.toSet());
    if (filling.isEmpty() || termIsDue) {
      return;
    }
    boolean lacksCopies =
        map.groups().stream().anyMatch(g -> map.serving(g).size() < g.members().size());
    boolean begins =
        !before.containsAll(filling)
            || (lackedCopies && !lacksCopies)
            || state.tally().servers() > counted;
    counted = state.tally().servers();
    // Only a second proof can rest on figures from after the last unchecked write.
    if (begins || (!claimsHaveBegun && current.isSound())) {
      claimsHaveBegun = !begins;
      current.recheck();
      reviews.after(2 * QUICK_NANOS);
    }
    lackedCopies = lacksCopies;
    if (!countsEveryListing(map)) {
      fills.interrupt();
      return;
    }
    // Nothing moves without the coordinators, which is no sign that moves have done what they can.
    boolean changing =
        !isCoordinated()
            || map.isSplitting()
            || map.groups().stream()
                .anyMatch(g -> !g.leavingOwners().isEmpty() || !map.catchingUp(g).isEmpty());
    double listed = Math.max(worstTracked, state.worstAgainstFloor());
    double worst = current.isSound() ? listed : Math.max(listed, Math.nextUp(Caps.LIMIT));
    var _ =
        tree.gather(new CountEach(SteeredWords.NONE.hashes()), TIMEOUT)
            .thenAcceptAsync(
                gathered -> {
                  CountsBy totals = gathered.answer();
                  if (totals != null && state.whole() && !state.anyRuns(gathered.missing())) {
                    endFillings(totals, roles.in(map), worst, changing);
                  }
                },
                loop);
  }

  /** If not, the running servers may be level with each other and yet far short of their shares. */
  private static boolean countsEveryListing(ClusterMap map) {
    return map.groups().stream().allMatch(group -> map.serving(group).containsAll(group.owners()));
  }

  private void endFillings(CountsBy totals, BalanceRoles now, double worst, boolean changing) {
    var listings = new HashMap<Integer, Integer>();
    totals.byId().forEach((server, counts) -> listings.put(server, counts[0]));
    double mean =
        now.counted().stream().mapToDouble(id -> listings.getOrDefault(id, 0)).sum()
            / Math.max(1, now.sharing().size());
    listings.keySet().retainAll(filling);
    for (int server : fills.finished(listings, mean, worst, changing, loop.nowNanos())) {
      var _ = coordinators.submit(new Command.Filled(maps.get().server(server).replica()));
    }
  }

  /** Whether most coordinators have just been seen working. Asking has them looked at again. */
  private boolean isCoordinated() {
    long now = loop.nowNanos();
    if (now - inquiredAtNanos >= PERIOD_NANOS) {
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
}
