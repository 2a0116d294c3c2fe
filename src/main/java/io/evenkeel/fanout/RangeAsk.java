package io.evenkeel.fanout;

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
 */
final class RangeAsk {
  /** A relay that answers pings is mostly waiting for its servers, as a spare would be. */
  private static final int LEEWAY = 3;

  /** A busy relay replies once a tick, so one that has not for this long is pinged. */
  private static final long QUIET_NANOS = Pace.TICK_NANOS * 3 / 2;

  private final Gather gather;
  private final Peers peers;
  private final Cuts.Range range;
  private final List<Exchange> tried = new ArrayList<>(1);
  private @Nullable Exchange answered;
  private List<Share> leftOutOfAnswer = List.of();
  private boolean settled;

  RangeAsk(Gather gather, Cuts.Range range) {
    this.gather = gather;
    this.range = range;
    peers = gather.peers;
  }

  void askNext() {
    Address relay =
        range.duty().routers().stream()
            .filter(this::isWorthTrying)
            .findFirst()
            .orElse(peers.calls.self());
    boolean first = tried.isEmpty();
    peers.times.count(Event.SPARES, relay.equals(range.duty().routers().getFirst()) ? 0 : 1);
    var exchange = new Exchange(gather, relay);
    tried.add(exchange);
    exchange.send(
        first ? gather.frame : gather.frame.asRepeat(gather.frame.searches()),
        first,
        this::request,
        got -> ended(exchange, got));
  }

  /**
   * Asks the first spare too, and ignores its answers. So when it is needed, its code is compiled,
   * its connections are open, and it has the servers' glossaries.
   */
  void drillSpare() {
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

  private boolean hasSpare() {
    return !hasTried(peers.calls.self())
        || range.duty().routers().stream().anyMatch(this::isWorthTrying);
  }

  void check() {
    Exchange last = tried.getLast();
    if (settled || gather.done) {
      return;
    } else if (hasSpare() && (last.hasEnded() || shouldReplace(last))) {
      askNext();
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
    pingIfQuiet(exchange);
    if (peers.lateness.isSilent(exchange.to)) {
      exchange.holdAgainstReceiver();
      return true;
    }
    boolean stalled = peers.lateness.isStalled(exchange.to);
    boolean stuck = gather.isStuck(exchange.ageNanos());
    double allowances =
        gather.allowancesTaken(exchange.ageNanos(), 1 + gather.cut.tiers(), stalled);
    if (allowances < (stalled || stuck ? 1 : LEEWAY)) {
      return false;
    } else if (stalled) {
      exchange.holdAgainstReceiver();
    } else if (tried.size() > 1 || peers.areSaturated()) {
      return false;
    }
    boolean affordable = stuck ? peers.budget.allowsForStuck() : peers.budget.allows(allowances);
    peers.budget.spend(affordable ? 1 : 0);
    return affordable;
  }

  private void pingIfQuiet(Exchange exchange) {
    if (exchange.quietNanos() < QUIET_NANOS || exchange.to.equals(peers.calls.self())) {
      return;
    } else if (gather.frame.costly()) {
      peers.lateness.doubt(exchange.to);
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
    }
  }

  /** One that answers pings and yet loses to a spare may be cut off from its servers. */
  private void blameIfBeaten(Exchange first) {
    if (!first.hasEnded() && !first.isHeldAgainstReceiver() && !peers.lateness.isLate(first.to)) {
      peers.lateness.blame(first.to);
    }
  }

  private void settle() {
    settled = true;
    gather.rangeSettled(leftOutOfAnswer);
  }

  /** As {@link Attempt#collect}. */
  void collect(List<Exchange> counted, List<Share> leftOut) {
    if (answered != null) {
      counted.add(answered);
      leftOut.addAll(settled ? List.of() : leftOutOfAnswer); // Settling hands them to the frame.

    } else {
      leftOut.addAll(range.shares());
    }
  }
}
