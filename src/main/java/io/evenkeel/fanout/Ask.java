package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;

import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Request;
import io.evenkeel.runtime.RetryBudget;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request for some units. If it is overdue, a second {@link Attempt} at the same units races
 * it. The first answer counts, and the shares that it leaves out are asked for elsewhere. A request
 * is never taken back, so work cannot be passed round for ever.
 */
final class Ask {
  private static final Counter HEDGED =
      Counter.builder()
          .name("evenkeel_hedged_owners")
          .help("Owners asked a second time in a frame for being late")
          .withoutExemplars()
          .register();

  /** A request counts as stuck this many times sooner if its peer ignores pings too. */
  private static final int SILENT_HASTE = 3;

  private final Gather gather;
  private final Peers peers;
  private final Attempt attempt;
  private final int server;
  private final Address address;
  private final long sentAtNanos;
  private List<Unit> units;
  private PeerGlossary glossary;
  private @Nullable Reply reply;
  private @Nullable Attempt second;
  private Lateness.@Nullable Debt debt;
  private boolean overdue;

  /** Whether a reply may yet come and be taken. */
  private boolean open = true;

  private boolean settled;

  Ask(Gather gather, Attempt attempt, int server, List<Unit> units) {
    this.gather = gather;
    this.attempt = attempt;
    this.server = server;
    this.units = units;
    peers = gather.peers;
    address = peers.address(server);
    glossary = peers.get(server).glossary;
    sentAtNanos = gather.ageNanos();
  }

  void send() {
    peers.get(server).asked++;
    var _ =
        peers
            .calls
            .call(address, request(), FanOut.LONGEST_WAIT)
            .whenComplete((got, failure) -> peers.loop.execute(() -> ended(got, failure)));
  }

  private Request<Reply> request() {
    if (units.getFirst() instanceof Unit.Range range) {
      List<Integer> owners = range.owners();
      return new AskRange(
          gather.frameToSend(true), glossary.known(), owners.getFirst(), owners.getLast());
    }
    List<Share> shares = units.stream().map(unit -> ((Unit.Single) unit).share()).toList();
    boolean owns = shares.stream().anyMatch(share -> share.owner() == server);
    return new AskShares(gather.frameToSend(owns), glossary.known(), shares);
  }

  /** Whether its outcome is undecided, and can still count. */
  boolean matters() {
    return !settled && attempt.matters();
  }

  /** Whether that server has yet to answer for the unit, here or further up. */
  boolean isAwaiting(int other, Unit unit) {
    Ask above = attempt.parent();
    return (other == server && open && units.contains(unit))
        || (above != null && above.isAwaiting(other, unit));
  }

  void check() {
    long ageNanos = gather.ageNanos() - sentAtNanos;
    if (!settled && open && ageNanos >= Lateness.GRACE_NANOS) {
      // A relay that answers pings mostly waits for its range, which a second relay would too.
      int hops = units.getFirst() instanceof Unit.Range ? 2 : 1;
      int leeway =
          hops == 1 || gather.isStuck(ageNanos) || peers.lateness.isStalled(address) ? 1 : 3;
      double allowances =
          gather.allowancesTaken(ageNanos, hops, peers.lateness.isLate(address)) / leeway;
      if (allowances >= 1 || ageNanos >= 3 * Lateness.GRACE_NANOS) {
        peers.lateness.doubt(address);
      }
      if (peers.lateness.isLost(address)) {
        failed(false);
      } else if (allowances >= 1) {
        hedge(ageNanos, allowances);
      }
    }
    if (second != null && matters()) {
      second.check();
    }
  }

  /** A costly frame's time says little about its server, so only a cheap one makes it late. */
  private void hedge(long ageNanos, double allowancesTaken) {
    if (!overdue) {
      overdue = true;
      peers.get(server).overdue++;
      peers.get(server).overdueAtNanos = peers.loop.nowNanos();
      debt = gather.frame.costly() ? null : peers.lateness.overdue(address);
    }
    int owners = units.getFirst().owners().size();
    double weight = owners * gather.weight;
    int haste = peers.lateness.isSilent(address) ? SILENT_HASTE : 1;
    boolean stuck = attempt.parent() == null && gather.isStuck(haste * ageNanos);
    if (second == null && isAffordable(weight, stuck, allowancesTaken)) {
      HEDGED.inc(owners);
      second = new Attempt(gather, this);
      // About half of a request's cost is fixed, and half follows its shares.
      double cost = weight * (1 + second.start(units)) / 2.0;
      if (stuck) {
        peers.budget.spendOnStuck(cost);
      } else {
        peers.budget.spend(cost);
      }
    }
  }

  /**
   * While the servers have no time to spare, a peer that answers pings is late only because it has
   * a queue, and asking twice would lengthen the others'. Otherwise older frames get at the budget
   * first, and hopeless ones can keep it empty for seconds, so a stuck request has a reserve.
   */
  private boolean isAffordable(double weight, boolean stuck, double allowancesTaken) {
    RetryBudget budget = peers.budget;
    if (peers.credit.grant(peers.loop.nowNanos()).isSaturated()
        && !peers.lateness.isSilent(address)) {
      return budget.hasEarned(weight);
    }
    return stuck ? budget.allowsForStuck() : budget.allows(allowancesTaken);
  }

  private void ended(@Nullable Reply got, @Nullable Throwable failure) {
    if (debt != null) {
      debt.settle();
    }
    if (got != null) {
      peers.maps.heard(address, got.newestMap());
      peers.heard(server, got.load());
      if (!got.isRefusal()) {
        gather.answered(server, gather.ageNanos() - sentAtNanos, debt != null);
      }
    } else if (Futures.cause(requireNonNull(failure)) instanceof CallException call
        && call.kind() == CallException.Kind.UNREACHABLE) {
      peers.lateness.unreachable(address);
    }
    if (open && matters()) {
      if (got == null || got.isRefusal()) {
        failed(got != null && got.coverage().outdated());
      } else if (gather.hold(got)) {
        take(got);
      }
    }
  }

  private void failed(boolean outdated) {
    open = false;
    gather.failed(server, units, outdated);
    if (second == null) {
      List<Unit> returned = units;
      units = List.of();
      settle(returned);
    } else {
      decide();
    }
  }

  /** What a relay leaves out is asked for directly, since the fault may be in the relay's links. */
  private void take(Reply got) {
    open = false;
    reply = got;
    second = null;
    glossary = glossary.with(got.glossary());
    peers.get(server).glossary = glossary;
    if (got.coverage().slowest() >= 0) { // A relay may have heard from nobody.
      gather.slowest = got.coverage().slowest();
    }
    List<Unit> leftOut = got.leftOut().stream().<Unit>map(Unit.Single::new).toList();
    peers.outages.answered(gather.frame.indexId(), units, leftOut);
    if (units.getFirst() instanceof Unit.Range range) {
      range.wasAnsweredBy(server);
      gather.failed(server, List.of(), got.coverage().outdated());
    } else {
      gather.failed(server, leftOut, false);
    }
    settle(leftOut);
  }

  /** For a frame that was answered in full. */
  void blameIfItLeftOwnersOut() {
    if (!coverage().missing().isEmpty()) {
      peers.lateness.blame(address);
    }
  }

  /** Settles, if the second attempt is complete or nothing better can come. */
  void decide() {
    if (second != null && second.isSettled() && (!open || second.isComplete())) {
      settle(List.of());
    }
  }

  private void settle(List<Unit> returned) {
    settled = true;
    attempt.settled(returned);
  }

  /** As {@link Attempt#collect}. */
  void collect(List<Ask> counted, List<Unit> leftOut) {
    if (reply != null) {
      counted.add(this);
    } else if (second != null) {
      second.collect(counted, leftOut);
    } else {
      leftOut.addAll(units);
    }
  }

  AnswerMerger.Input answers() {
    return new AnswerMerger.Input(requireNonNull(reply).answers(), glossary);
  }

  Coverage coverage() {
    return requireNonNull(reply).coverage();
  }
}
