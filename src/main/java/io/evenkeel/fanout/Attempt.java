package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at getting each unit of a source answered.
 *
 * <p>Invariant: every unit is in exactly one open call, or one kept reply, or postponed, or counted
 * as unanswered. A call that is taken back is forgotten, so its late reply cannot count a unit
 * twice.
 */
final class Attempt {
  private static final int NOBODY = -1;
  private static final int POSTPONED_MILLIS = 50;

  private record Call(int serial, int server, List<Integer> units) {}

  private record Try(int server, int unit) {}

  private final long startMillis;
  private final Peers peers;
  private final Frame frame;
  private final Source source;
  private final Consumer<Attempt> whenDone;
  private final List<Call> open = new ArrayList<>(1);
  private final List<Reply> replies = new ArrayList<>(1);
  private final Set<Try> failed = new HashSet<>();
  private final Set<Integer> refused = new HashSet<>();
  private final Set<Integer> outdated = new HashSet<>();
  private final List<Integer> postponed = new ArrayList<>();
  private final Map<Integer, Integer> timesTakenBack = new TreeMap<>();
  private @Nullable Call partial;
  private int leftOut;
  private long askAgainAtMillis;
  private boolean isHedge;
  private int callsMade;
  private int unanswered;

  Attempt(Peers peers, Frame frame, Source source, Consumer<Attempt> whenDone) {
    this.peers = peers;
    this.frame = frame;
    this.source = source;
    this.whenDone = whenDone;
    startMillis = peers.watchedMillis();
  }

  void start() {
    if (firstChoiceWillDo()) {
      send(new Call(callsMade++, source.firstChoice(), source.units()));
    } else {
      assign(source.units());
    }
  }

  private boolean firstChoiceWillDo() {
    ClusterMap map = peers.map();
    int server = source.firstChoice();
    for (int unit : source.units()) {
      if (!source.expects(server, unit, map)) {
        return false;
      }
    }
    return failed.isEmpty() && !peers.isAvoided(server);
  }

  /**
   * A second attempt that leaves out the server that this one waits for, or that left owners out.
   * It is not started.
   */
  Attempt hedge() {
    var hedge = new Attempt(peers, frame, source, whenDone);
    hedge.isHedge = true;
    open.forEach(call -> hedge.exclude(call.server, call.units));
    if (partial != null) {
      hedge.exclude(partial.server, partial.units);
    }
    return hedge;
  }

  /** Whether this still waits for its first choice. A cover or a replacement is never hedged. */
  boolean isHedgeable() {
    return callsMade == 1 && open.size() == 1 && open.getFirst().server == source.firstChoice();
  }

  boolean isDone() {
    return open.isEmpty() && postponed.isEmpty();
  }

  int unanswered() {
    return unanswered;
  }

  /** How many owners would be named as missing if this attempt counted. */
  int missingOwners() {
    return unanswered > 0 ? source.owners().size() : leftOut;
  }

  /**
   * Whether a relay left owners out that another might reach. The fault can be in the relay's own
   * links. While a second relay has lately left out as many, nobody is asked twice.
   */
  boolean deservesSecondOpinion() {
    return partial != null && !peers.outages().isConfirmed(source, leftOut);
  }

  /**
   * Notes that two relays have each left out at least that many owners since this began. Each may
   * have waited once for them. A frame that took much longer tells nothing about the present.
   */
  void confirmOutage(int owners) {
    if (peers.watchedMillis() - startMillis < 3L * peers.limitMillis()) {
      peers.outages().confirm(source, owners);
    }
  }

  /** The relay that answered and left owners out, if one did. */
  OptionalInt partialFrom() {
    return partial == null ? OptionalInt.empty() : OptionalInt.of(partial.server);
  }

  /** Notes that another attempt did better, so that a relay that left owners out loses its duty. */
  void outdone() {
    if (partial != null) {
      peers.laggards().demote(partial.server, peers.watchedMillis());
    }
  }

  List<Reply> replies() {
    return replies;
  }

  /** Stops waiting, because another attempt has won. */
  void abandon() {
    open.clear();
    postponed.clear();
  }

  /** Probes the servers that it waits for, and takes work back from those that are avoided. */
  void chase() {
    for (Call call : List.copyOf(open)) {
      peers.doubt(call.server);
      if (hasWaitedEnough(call) && wouldGoElsewhere(call) && open.remove(call)) {
        call.units.forEach(unit -> timesTakenBack.merge(unit, 1, Integer::sum));
        assign(call.units);
      }
    }
    if (!postponed.isEmpty() && peers.watchedMillis() >= askAgainAtMillis) {
      List<Integer> units = List.copyOf(postponed);
      postponed.clear();
      units.forEach(refused::remove);
      failed.removeIf(each -> units.contains(each.unit));
      assign(units);
    }
  }

  /**
   * Taking a call back throws its work away. Where every server misses a probe now and then, a
   * steady patience would pass the work round for ever, so it grows each time.
   */
  private boolean hasWaitedEnough(Call call) {
    int times = timesTakenBack.getOrDefault(call.units.getFirst(), 0);
    return times == 0 ? peers.isAvoided(call.server) : peers.isLongSilent(call.server, times);
  }

  private boolean wouldGoElsewhere(Call call) {
    return call.units.stream().anyMatch(unit -> choose(unit, peers.map(), Set.of()) != call.server);
  }

  private void assign(List<Integer> units) {
    ClusterMap map = peers.map();
    Map<Integer, List<Integer>> byServer = new TreeMap<>();
    for (Integer unit : units) {
      int server = choose(unit, map, byServer.keySet());
      if (server != NOBODY) {
        byServer.computeIfAbsent(server, _ -> new ArrayList<>()).add(unit);
      } else if (isWorthAskingAgain(unit)) {
        postponed.add(unit);
        askAgainAtMillis = peers.watchedMillis() + POSTPONED_MILLIS;
      } else {
        unanswered++;
      }
    }
    byServer.forEach((server, given) -> send(new Call(callsMade++, server, given)));
    if (isDone()) {
      whenDone.accept(this);
    }
  }

  /** An outdated frame waits only for this node to get a newer map, with which to search again. */
  private boolean isWorthAskingAgain(int unit) {
    boolean hopeful =
        refused.contains(unit)
            || (outdated.contains(unit) && peers.map().version() <= frame.mapVersion());
    return hopeful
        && peers.outages().isWorthWaiting(source, unit)
        && !isHedge
        && peers.watchedMillis() - startMillis < peers.limitMillis();
  }

  /**
   * Prefers a server that should be able to answer, then one that is at least not avoided. Each
   * cover runs every plan again, so of equals it takes one that is being asked anyway.
   */
  private int choose(int unit, ClusterMap map, Set<Integer> asked) {
    int best = NOBODY;
    int bestRank = Integer.MAX_VALUE;
    List<Integer> candidates = source.candidates(unit, map);
    for (int place = 0; place < candidates.size(); place++) {
      int server = candidates.get(place);
      if (source.isReserve(place) && outdated.contains(unit)) {
        break;
      } else if (peers.isLost(server) || failed.contains(new Try(server, unit))) {
        continue;
      }
      int rank =
          (source.isReserve(place) ? 8 : 0)
              + (peers.isAvoided(server) ? 4 : 0)
              + (source.expects(server, unit, map) ? 0 : 2)
              + (server == source.firstChoice() || asked.contains(server) ? 0 : 1);
      if (rank < bestRank) {
        best = server;
        bestRank = rank;
      }
    }
    return best;
  }

  private void send(Call call) {
    open.add(call);
    peers.ask(
        call.server,
        source.request(frame, call.units),
        frame.costly(),
        reply -> replied(call, reply),
        timedOut -> failed(call, timedOut));
  }

  private void replied(Call call, Reply reply) {
    if (open.remove(call)) {
      if (!reply.answers().isEmpty()) {
        replies.add(reply);
        leftOut = reply.mostMissing();
        partial = leftOut > 0 ? call : null;
        peers.outages().answered(source, call.units, reply.refused());
      }
      (reply.outdated() ? outdated : refused).addAll(reply.refused());
      exclude(call.server, reply.refused());
      assign(reply.refused());
    }
  }

  private void failed(Call call, boolean timedOut) {
    if (open.remove(call)) {
      exclude(call.server, call.units);
      // What a live server could not finish in time would only tie up its neighbours too.
      unanswered += timedOut ? call.units.size() : 0;
      assign(timedOut ? List.of() : call.units);
    }
  }

  private void exclude(int server, List<Integer> units) {
    units.forEach(unit -> failed.add(new Try(server, unit)));
  }
}
