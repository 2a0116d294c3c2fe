package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets one range of a frame answered, by the router that has the duty or else by a spare. The last
 * spare is this node itself. Servers answer a spare from their {@link RecentAnswers}, so replacing
 * a relay costs messages and no searching. The first answer counts.
 *
 * <p>Each spare in use makes more frames for every server of its range. So when all are slow,
 * askers must stay with the relay: spares are paid for out of the budget unless it is silent, and
 * this node stands in only for routers that are gone.
 */
final class RangeAsk {
  /** A relay that answers pings is mostly waiting for its servers, as a spare would be. */
  private static final int LEEWAY = 3;

  /** A busy relay replies to frame after frame, so one that has missed this many is pinged. */
  private static final double QUIET_FRAMES = 1.5;

  private static final long TRIAL_NANOS = 50 * Tick.NANOS;

  /** While frames usually take this long, a spare would only add to the trouble. */
  private static final long TROUBLED_NANOS = 25 * Tick.NANOS;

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
    ask(requireNonNull(next()));
  }

  private void ask(Address relay) {
    boolean first = tried.isEmpty();

    Address onDuty = range.duty().routers().getFirst();
    if (!relay.equals(onDuty) && !peers.lateness.isSilent(onDuty) && first) {
      peers.budget.spend(gather.cut.tiers());
    }
    var exchange = new Exchange(gather, relay);
    tried.add(exchange);
    peers.times.count(Event.SPARES, relay.equals(onDuty) ? 0 : 1);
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
              var exchange = new Exchange(gather, spare);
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
    return !hasTried(relay) && !peers.lateness.isLate(relay);
  }

  private boolean hasTried(Address relay) {
    return !tried.isEmpty() && tried.stream().anyMatch(each -> each.to.equals(relay));
  }

  /** Whom to ask next, or null if nobody would do better than those that have been asked. */
  private @Nullable Address next() {
    List<Address> left =
        range.duty().routers().stream()
            .filter(each -> !hasTried(each) && !peers.lateness.isGone(each))
            .toList();
    for (Address relay : left) {
      if (!peers.lateness.isLate(relay) || (tried.isEmpty() && !mayPassOver(relay))) {
        return relay;
      }
    }
    if (tried.stream().anyMatch(each -> !each.hasEnded() && !peers.lateness.isGone(each.to))) {
      return null;
    }
    Address self = peers.calls.self();
    return !left.isEmpty() ? left.getFirst() : hasTried(self) ? null : self;
  }

  private boolean mayPassOver(Address late) {
    return isQuiet(late) && (peers.lateness.isSilent(late) || peers.budget.allows(1));
  }

  /**
   * The longer all frames take, the less a gap between replies says. Amid many false alarms it says
   * nothing.
   */
  private boolean isQuiet(Address relay) {
    return peers.lateness.isGone(relay)
        || (peers.usualNanos < TROUBLED_NANOS
            && !gather.isStrained()
            && !peers.lateness.hasManyFalseAlarms()
            && peers.loop.nowNanos() - peers.link(relay).heardAtNanos
                >= peers.usualNanos / 2 + gather.frame.tick().periodNanos() - Tick.NANOS);
  }

  void check() {
    peers.loop.requireInLoop();
    Exchange last = tried.getLast();
    if (settled || gather.done) {
      return;
    }
    pingIfQuiet(last);
    Address next = next();
    if (next != null && (last.hasEnded() || shouldReplace(last))) {
      ask(next);
    } else if (tried.stream().allMatch(each -> each.hasEnded() || peers.lateness.isLost(each.to))) {
      settle();
    }
  }

  /**
   * Few frames are out with a silent relay, since later ones avoid it, so those need no budget.
   * While the servers have no time to spare, a relay that answers pings is late only for their
   * queues.
   */
  private boolean shouldReplace(Exchange exchange) {
    boolean quiet = isQuiet(exchange.to);
    if (quiet && peers.lateness.isSilent(exchange.to)) {
      exchange.holdAgainstReceiver();
      return true;
    }
    boolean stalled = quiet && peers.lateness.isStalled(exchange.to);
    boolean stuck = gather.isStuck(exchange.ageNanos() - peers.usualNanos);
    double allowances =
        gather.allowancesTaken(exchange.ageNanos(), 1 + gather.cut.tiers(), stalled);
    if (allowances < (stalled || stuck ? 1 : LEEWAY)) {
      return false;
    } else if (stalled) {
      exchange.holdAgainstReceiver();
    } else if (tried.size() > 1 || peers.areSaturated() || !seemsCutOff(exchange, stuck)) {
      return false;
    } else if (!gather.isOvertaken() || isMostlyQuiet(exchange)) {
      return beginsTrial(exchange.to);
    }
    boolean affordable = stuck ? peers.budget.allowsForStuck() : peers.budget.allows(allowances);
    peers.budget.spend(affordable ? gather.cut.tiers() : 0);
    return affordable;
  }

  /**
   * A relay that answers only pings may be cut off from its servers, or they may all be slow. One
   * frame at a time finds out, and the rest follow once a spare has won.
   */
  private boolean beginsTrial(Address relay) {
    Peers.Link link = peers.link(relay);
    long now = peers.loop.nowNanos();
    boolean begins = now - link.trialEndsNanos >= 0;
    link.trialEndsNanos = begins ? now + TRIAL_NANOS : link.trialEndsNanos;
    return begins || link.beaten;
  }

  private boolean seemsCutOff(Exchange exchange, boolean stuck) {
    return gather.isStrained()
        ? stuck && isMostlyQuiet(exchange)
        : stuck || isMostlyQuiet(exchange);
  }

  /** One that keeps replying is waiting for a server, as a spare would be. */
  private static boolean isMostlyQuiet(Exchange exchange) {
    return exchange.quietNanos() >= exchange.ageNanos() * 3 / 4;
  }

  private void pingIfQuiet(Exchange exchange) {
    if (exchange.hasEnded()
        || exchange.quietNanos() < QUIET_FRAMES * gather.frame.tick().periodNanos()
        || exchange.to.equals(peers.calls.self())) {
      return;
    } else if (gather.frame.costly() || gather.isStrained()) {
      peers.lateness.suspect(exchange.to);
    } else {
      peers.lateness.pingNow(exchange.to);
    }
  }

  private void ended(Exchange exchange, @Nullable Reply got) {
    if (got != null && got.outlook() != null && exchange.equals(tried.getFirst())) {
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
      exchange.accept(got);
      leftOutOfAnswer = got.leftOut();
      // Asking directly would take the same links, so what this node has left out needs another.
      if (!leftOutOfAnswer.isEmpty() && exchange.to.equals(peers.calls.self())) {
        check();
        return;
      }
      gather.answered(exchange, gather.ageNanos());
      blameIfBeaten(tried.getFirst());
      settle();
      if (gather.drillsSpares()) {
        drillSpare();
      }
    }
  }

  /** One that answers pings and yet loses to a spare may be cut off from its servers. */
  private void blameIfBeaten(Exchange first) {
    if (!first.hasEnded()
        && !first.isHeldAgainstReceiver()
        && !peers.lateness.isLate(first.to)
        && isMostlyQuiet(first)) {
      peers.lateness.blame(first.to);
      peers.link(first.to).beaten = true;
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
