package io.evenkeel.fanout;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.HedgePolicy.Decision;
import io.evenkeel.runtime.HedgePolicy.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets one range of a frame answered, by the router that has the duty or else by a spare. The last
 * spare is this node itself. Servers answer a spare from their {@link RecentAnswers}, so replacing
 * a relay costs messages and no searching. The first answer counts.
 *
 * <p>Each spare in use makes more frames for every server of its range. So when all are slow,
 * askers must stay with the relay: spares are paid for out of the budget unless it is down, and
 * this node stands in only for routers that are down.
 */
final class RangeAsk {
  /** In the budget, since a spare makes a frame of its own for every server of the range. */
  private static final int COST = 2;

  /**
   * A relay that answers only pings may be cut off from its servers, or they may all be slow. Few
   * frames can afford to find out, and the rest follow once a spare has won.
   */
  private static final int TRIAL_COST = 40;

  /** So many delayed replies in a row are more than one stall causes. */
  private static final int CONGESTED_AFTER = 6;

  private final Gather gather;
  private final Peers peers;
  private final ScopeCutter.Range range;
  private final List<Exchange> tried = new ArrayList<>(1);
  private @Nullable Exchange answered;
  private List<Share> leftOutOfAnswer = List.of();
  private boolean settled;

  RangeAsk(Gather gather, ScopeCutter.Range range) {
    this.gather = gather;
    this.range = range;
    peers = gather.peers;
  }

  void start() {
    peers.loop.requireInLoop();
    ask(first());
  }

  private void ask(Address relay) {
    boolean first = tried.isEmpty();
    Address onDuty = range.duty().routers().getFirst();
    if (!relay.equals(onDuty)) {
      peers.times.count(Event.SPARES, 1);
      peers.budget.spend(
          peers.hasStopped(onDuty) || isCongested(onDuty)
              ? 0
              : peers.detector.isHealthy(onDuty) ? TRIAL_COST : COST);
    }
    var exchange = new Exchange(gather, relay, range.first());
    tried.add(exchange);
    exchange.send(
        first ? gather.frame : gather.frame.asRepeat(gather.frame.searches()),
        first,
        this::request,
        got -> ended(exchange, got));
  }

  /**
   * Asks the first spare too, and ignores its answers. So when it is needed, its code is compiled,
   * its connections are open, and it has the servers' glossaries. It comes after the answer, or a
   * server that got it first would have the real request queue twice.
   */
  private void drillSpare() {
    range.duty().routers().stream()
        .filter(this::isWorthTrying)
        .findFirst()
        .ifPresent(
            spare -> {
              var exchange = new Exchange(gather, spare, range.first());
              exchange.send(
                  gather.frame.asRepeat(0),
                  false,
                  this::request,
                  got -> {
                    if (got != null && !got.isRefusal()) {
                      exchange.learnGlossary(got);
                    }
                  });
              gather.sent.remove(exchange);
            });
  }

  private AskRange request(Frame frame, Glossary.Known known) {
    return new AskRange(
        frame, known, range.duty().number(), range.first(), range.last(), range.covers());
  }

  private boolean isWorthTrying(Address relay) {
    return !hasTried(relay) && peers.detector.isHealthy(relay);
  }

  private boolean hasTried(Address relay) {
    return !tried.isEmpty() && tried.stream().anyMatch(each -> each.to.equals(relay));
  }

  private Address first() {
    List<Address> routers = range.duty().routers();
    Address onDuty = routers.getFirst();
    if (peers.avoids(onDuty)) {
      return requireNonNullElse(next(), onDuty);
    }
    for (Address each : routers) {
      if (!isCongested(each) && (each.equals(onDuty) || isWorthTrying(each))) {
        return each;
      }
    }
    return onDuty;
  }

  /** Whether its machine has been short of time for a spell. It is tried again after a while. */
  private boolean isCongested(Address relay) {
    return peers.link(relay).delayedInARow >= CONGESTED_AFTER
        && peers.quietNanos(relay) < peers.timing.congestedNanos();
  }

  /** Whom to ask next, or null if nobody would do better than those that have been asked. */
  private @Nullable Address next() {
    List<Address> left =
        range.duty().routers().stream()
            .filter(each -> !hasTried(each) && !peers.detector.isDown(each))
            .toList();
    for (Address relay : left) {
      if (peers.detector.isHealthy(relay)) {
        return relay;
      }
    }
    if (tried.stream().anyMatch(each -> !each.hasEnded() && !peers.detector.isDown(each.to))) {
      return null;
    }
    Address self = peers.calls.self();
    return !left.isEmpty() ? left.getFirst() : hasTried(self) ? null : self;
  }

  void check() {
    peers.loop.requireInLoop();
    if (settled || gather.done) {
      return;
    }
    Exchange last = tried.getLast();
    Address next = last.hasEnded() || needsSpare(last) ? next() : null;
    if (next != null) {
      ask(next);
    } else if (!awaitsAny()) {
      settle();
    }
  }

  private boolean awaitsAny() {
    for (Exchange each : tried) {
      if (!each.hasEnded() && !peers.detector.isLost(each.to)) {
        return true;
      }
    }
    return false;
  }

  private boolean needsSpare(Exchange exchange) {
    long quietNanos = gather.frame.tick().periodNanos() + peers.timing.quietNanos();
    if (exchange.quietNanos() >= quietNanos && !exchange.to.equals(peers.calls.self())) {
      if (gather.frame.costly() || peers.areSaturated()) {
        peers.detector.watch(exchange.to);
      } else {
        peers.detector.pingNow(exchange.to);
      }
    }
    Decision decision = exchange.judge(Kind.RELAY, gather.medianNanos());
    return decision == Decision.HEDGE || decision == Decision.FAIL_OVER;
  }

  private void ended(Exchange exchange, @Nullable Reply got) {
    Address onDuty = range.duty().routers().getFirst();
    // A spare has figures of its own, and askers that still use the relay do not hear those.
    if (got != null
        && got.outlook() != null
        && (exchange.to.equals(onDuty) || peers.hasStopped(onDuty))) {
      peers.rota.heard(range.duty().number(), got.outlook());
    }
    if (settled || gather.done) {
      return;
    }
    gather.outdated |= got != null && got.coverage().outdated();
    if (got == null || got.isRefusal()) {
      check();
    } else if (gather.hold(got)) {
      answered = exchange;
      exchange.accept(got, Kind.RELAY);
      leftOutOfAnswer = got.leftOut();
      // Asking directly would take the same links, so what this node has left out needs another.
      if (!leftOutOfAnswer.isEmpty() && exchange.to.equals(peers.calls.self())) {
        check();
        return;
      }
      gather.answered(exchange, gather.ageNanos());
      tried.getFirst().holdAgainstReceiver();
      settle();
      if (gather.drillsSpares()) {
        drillSpare();
      }
    }
  }

  private void settle() {
    settled = true;
    gather.rangeSettled(leftOutOfAnswer);
  }

  /** As {@link Attempt#collect}. */
  void collect(List<Exchange> counted, List<Share> leftOut) {
    peers.loop.requireInLoop();
    if (answered != null) {
      counted.add(answered);
      leftOut.addAll(settled ? List.of() : leftOutOfAnswer); // Settling hands them to the frame.

    } else {
      leftOut.addAll(range.shares());
    }
  }
}
