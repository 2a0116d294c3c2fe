package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ChangeDate;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clock that dates what goes into a log. It is this node's wall clock, unless most of a panel
 * of up to five machines, and two at least, show that to be wrong. Then it is the panel's median. A
 * machine votes through one server. A router has no vote, since it may share a server's clock.
 * Readings run on with the monotonic clock, so a jump here is outvoted at once. Thread-safe.
 */
public final class AgreedClock implements InstantSource {
  private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

  private static final int LEVEL = 16;
  private static final int PANEL = 5;
  private static final int FEWEST_TO_OUTVOTE = 2;
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long TOLERANCE_NANOS = Duration.ofMillis(20).toNanos();

  /** How far the clocks that half of the panel has are behind this one, and how far ahead. */
  public record Dispute(long behindMillis, long aheadMillis) {}

  @Since(LEVEL)
  record AskWallTime() implements NodeRequest<WallTime> {}

  /**
   * What a server's own clock says, in microseconds since 1970.
   *
   * @param outvoted whether it dates nothing by that
   */
  @Since(LEVEL)
  public record WallTime(long micros, @Since(17) Boolean outvoted) {
    public WallTime {
      outvoted = Objects.requireNonNullElse(outvoted, false);
    }
  }

  /** A peer's time, at some point between two readings of the monotonic clock here. */
  private record Reading(Instant time, long askedNanos, long answeredNanos, boolean outvoted) {
    Instant at(long nowNanos) {
      return time.plusNanos(nowNanos - answeredNanos + (answeredNanos - askedNanos) / 2);
    }

    long errorNanos(long nowNanos) {
      return TOLERANCE_NANOS
          + (answeredNanos - askedNanos) / 2
          + Clock.drift(nowNanos - askedNanos);
    }

    /** 1 if that time is surely ahead of the peer's, -1 if it is surely behind, or else 0. */
    int judge(Instant other, long nowNanos) {
      Duration ahead = Duration.between(at(nowNanos), other);
      return ahead.abs().compareTo(Duration.ofNanos(errorNanos(nowNanos))) <= 0
          ? 0
          : ahead.isNegative() ? -1 : 1;
    }

    /** A slow answer does not replace a better one that it bears out. */
    Reading or(Reading next, long nowNanos) {
      return errorNanos(nowNanos) < next.errorNanos(nowNanos)
              && next.judge(at(nowNanos), nowNanos) == 0
          ? new Reading(time, askedNanos, answeredNanos, next.outvoted)
          : next;
    }
  }

  private final Calls calls;
  private final Loop loop;
  private final InstantSource own;
  private final Map<String, Reading> readingsByMachine = new ConcurrentHashMap<>();
  private volatile boolean votes;

  /** The polls in a row that have asked the same machines. Each has had time to answer from 2. */
  private volatile int polls;

  // Confined to the loop.
  private ClusterMap map = ClusterMap.EMPTY;
  private boolean polling;
  private boolean disputed;
  private Set<String> asked = Set.of();

  private AgreedClock(Calls calls, Loop loop, InstantSource own) {
    this.calls = calls;
    this.loop = loop;
    this.own = own;
  }

  /**
   * It asks its peers while there is a repository, since a later log reaches back to its snapshots.
   */
  public static AgreedClock start(Calls calls, Loop loop, MapSource maps, InstantSource own) {
    var clock = new AgreedClock(calls, loop, own);
    calls.serve(AskWallTime.class, Runnable::run, _ -> completedFuture(clock.wallTime()));
    maps.subscribe(loop, clock::follow);
    return clock;
  }

  private WallTime wallTime() {
    boolean outvoted = vote().outvoted;
    return new WallTime(ChronoUnit.MICROS.between(Instant.EPOCH, own.instant()), outvoted);
  }

  @Override
  public Instant instant() {
    return vote().time;
  }

  private record Verdict(Instant time, boolean outvoted) {}

  private Verdict vote() {
    // A pause between the two readings must not pass for a jump.
    long beforeNanos = loop.nowNanos();
    Instant time = own.instant();
    long nowNanos = loop.nowNanos();
    boolean voting = votes;
    List<Reading> peers = List.copyOf(readingsByMachine.values());
    int ahead = 0;
    int behind = 0;
    for (Reading each : peers) {
      ahead += each.judge(time, nowNanos) > 0 ? 1 : 0;
      behind += each.judge(time, beforeNanos) < 0 ? 1 : 0;
    }
    int panel = peers.size() + (voting ? 1 : 0);
    int against = Math.max(ahead, behind);
    if (against < FEWEST_TO_OUTVOTE || 2 * against <= panel) {
      return new Verdict(time, false);
    }
    List<Instant> all =
        Stream.concat(
                voting ? Stream.of(time) : Stream.<Instant>empty(),
                peers.stream().map(each -> each.at(nowNanos)))
            .sorted()
            .toList();
    // Of two in the middle, the one nearer to this clock.
    return new Verdict(all.get(ahead > behind ? panel / 2 : (panel - 1) / 2), true);
  }

  /** Present while half of the panel is against this clock, so that nobody is outvoted. */
  public Optional<Dispute> dispute() {
    long beforeNanos = loop.nowNanos();
    Instant time = own.instant();
    long nowNanos = loop.nowNanos();
    List<Reading> peers = List.copyOf(readingsByMachine.values());
    LongSummaryStatistics others =
        peers.stream()
            .filter(each -> !each.outvoted)
            .filter(each -> each.judge(time, nowNanos) > 0 || each.judge(time, beforeNanos) < 0)
            .mapToLong(each -> Duration.between(time, each.at(nowNanos)).toMillis())
            .summaryStatistics();
    if (votes && polls >= 2 && 2 * others.getCount() == peers.size() + 1) {
      return Optional.of(new Dispute(Math.max(0, -others.getMin()), Math.max(0, others.getMax())));
    }
    return Optional.empty();
  }

  private void follow(ClusterMap next) {
    map = next;
    if (!polling) {
      poll();
    }
  }

  private void poll() {
    polling = map.featureLevel() >= LEVEL && ChangeDate.hasRepository(map);
    List<ServerInfo> panel = polling ? panel() : List.of();
    var peers = new LinkedHashMap<String, Address>();
    for (ServerInfo server : panel) {
      if (server.address().equals(calls.self())) {
        // It may have read its own machine before it joined.
        readingsByMachine.remove(server.machine());
      } else {
        peers.put(server.machine(), server.address());
      }
    }
    votes = peers.size() < panel.size();
    // Those that have left the panel vote until enough of its members can.
    long heard = peers.keySet().stream().filter(readingsByMachine::containsKey).count();
    if (heard == peers.size() || heard + (votes ? 1 : 0) > FEWEST_TO_OUTVOTE) {
      readingsByMachine.keySet().retainAll(peers.keySet());
    }
    polls = peers.keySet().equals(asked) ? Math.min(2, polls + 1) : 1;
    asked = peers.keySet();
    boolean wasDisputed = disputed;
    disputed = dispute().isPresent();
    if (disputed && !wasDisputed) {
      LOG.warn("The machines' clocks disagree, so no log can be restored to a moment in this time");
    }
    peers.forEach(this::read);
    if (polling) {
      loop.schedule(PERIOD, this::poll);
    }
  }

  private void read(String machine, Address peer) {
    long askedNanos = loop.nowNanos();
    var _ =
        calls
            .call(peer, new AskWallTime(), PERIOD)
            .thenAccept(
                reply -> {
                  long nowNanos = loop.nowNanos();
                  var reading =
                      new Reading(
                          Instant.EPOCH.plus(reply.micros, ChronoUnit.MICROS),
                          askedNanos,
                          nowNanos,
                          reply.outvoted);
                  readingsByMachine.merge(machine, reading, (old, next) -> old.or(next, nowNanos));
                });
  }

  /**
   * One server for each machine: this node if it is one, and then the next. One that is down votes
   * by its last reading, and only if nobody could be outvoted without it.
   */
  private List<ServerInfo> panel() {
    var ring = new ArrayList<>(map.servers());
    ring.removeIf(server -> server.state() == ServerInfo.State.GONE);
    var machines = new HashSet<String>();
    int place = ring.stream().map(ServerInfo::address).toList().indexOf(calls.self());
    Collections.rotate(ring, place >= 0 ? -place : calls.self().toString().hashCode());
    Predicate<ServerInfo> isDown =
        server -> !server.live() && !server.address().equals(calls.self());
    ring.sort(Comparator.comparing(isDown::test));
    List<ServerInfo> voters =
        ring.stream().filter(server -> machines.add(server.machine())).toList();
    long running = voters.stream().filter(isDown.negate()).count();
    return voters.stream().limit(Math.clamp(running, FEWEST_TO_OUTVOTE + 1, PANEL)).toList();
  }
}
