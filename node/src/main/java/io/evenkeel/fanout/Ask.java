package io.evenkeel.fanout;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.RetryBudget;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request for some shares. If it is overdue, a second {@link Attempt} at the same shares races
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

  /** A larger one is not covered for a full queue, as the covers' copies would fill the others. */
  private static final int LARGE_FRAME_BYTES = 1 << 20;

  private final Gather gather;
  private final Peers peers;
  private final Attempt attempt;
  private final int server;
  private final Exchange exchange;
  private final Address address;
  private List<Share> shares;
  private @Nullable Attempt second;
  private boolean overdue;
  private boolean answered;

  /** Whether a reply may yet come and be taken. */
  private boolean open = true;

  private boolean settled;

  Ask(Gather gather, Attempt attempt, int server, Address address, List<Share> shares) {
    this.gather = gather;
    this.attempt = attempt;
    this.server = server;
    this.shares = shares;
    peers = gather.peers;
    this.address = address;
    exchange = new Exchange(gather, address);
  }

  void send() {
    peers.loop.requireInLoop();
    peers.get(server).asked++;
    boolean regular = gather.isStarting() && shares.stream().anyMatch(it -> it.owner() == server);
    exchange.send(
        gather.frame,
        regular,
        (frame, known) -> new AskShares(frame, known, shares, gather.hold),
        this::ended);
  }

  /** Whether its outcome is undecided, and can still count. */
  boolean matters() {
    return !settled && attempt.matters();
  }

  /** Whether that server has yet to answer for the share, here or further up. */
  boolean isAwaiting(Address other, Share share) {
    Ask above = attempt.parent();
    return (other.equals(address) && open && shares.contains(share))
        || (above != null && above.isAwaiting(other, share));
  }

  void check() {
    peers.loop.requireInLoop();
    long ageNanos = exchange.ageNanos();
    if (!settled && open && ageNanos >= Lateness.GRACE_NANOS) {
      double allowances = gather.allowancesTaken(ageNanos, 1, peers.lateness.isLate(address));

      if (allowances >= 1 || ageNanos >= 3 * gather.frame.tick().periodNanos()) {
        peers.lateness.suspect(address);
      }
      var _ = peers.detours.find(server); // So that one is known by the time the server is lost.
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

  private void hedge(long ageNanos, double allowancesTaken) {
    if (!overdue) {
      overdue = true;
      peers.times.count(Event.OVERDUE, 1);
      peers.get(server).overdue++;
      peers.get(server).owed++;
      peers.get(server).overdueAtNanos = peers.loop.nowNanos();
      exchange.holdAgainstReceiver();
    }
    double weight = gather.weight;
    int haste = gather.isSilent(address) ? SILENT_HASTE : 1;
    boolean stuck = attempt.parent() == null && gather.isStuck(haste * ageNanos);

    if (second == null
        && (stuck || (!gather.frame.isDrill() && gather.hold.isNone()))
        && isAffordable(weight, stuck, allowancesTaken)) {
      HEDGED.inc();
      peers.times.count(Event.HEDGED, 1);
      second = new Attempt(gather, this);
      double cost = gather.relief.costOfCovers(weight, second.start(shares));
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
    boolean full = peers.areSaturated() || (gather.isStrained() && !stuck);
    if (full && !gather.isSilent(address)) {
      return budget.hasEarned(weight);
    }
    return stuck ? budget.allowsForStuck() : budget.allows(allowancesTaken);
  }

  /** A request that lost its race was cancelled, and its refusal shows how slow its server is. */
  private void ended(@Nullable Reply got) {
    peers.get(server).owed -= overdue ? 1 : 0;
    if (got != null) {
      peers.get(server).heard(got.load(), peers.loop.nowNanos());
      gather.lagging.heard(server, got, shares);
    }
    if (got != null && (!got.isRefusal() || (overdue && gather.done))) {
      peers
          .get(server)
          .answered(exchange.ageNanos(), gather.medianNanos(), exchange.isHeldAgainstReceiver());
      gather.answered(exchange, exchange.ageNanos());
    }
    if (open && matters()) {
      if (got != null && got.queueFull() && gather.frame.content().length() > LARGE_FRAME_BYTES) {
        gather.refuse(FrameQueue.full());
      } else if (got == null || got.isRefusal()) {
        failed(got != null && got.coverage().outdated());
      } else if (gather.hold(got)) {
        take(got);
      }
    }
  }

  private void failed(boolean outdated) {
    open = false;
    gather.failed(address, shares, outdated);
    if (second == null) {
      List<Share> returned = shares;
      shares = List.of();
      settle(returned);
    } else {
      decide();
    }
  }

  private void take(Reply got) {
    open = false;
    answered = true;
    second = null;
    exchange.accept(got);
    peers.outages.answered(gather.frame.indexId(), shares, got.leftOut());
    gather.failed(address, got.leftOut(), false);
    settle(got.leftOut());
  }

  /** Settles, if the second attempt is complete or nothing better can come. */
  void decide() {
    peers.loop.requireInLoop();
    if (second != null && second.isSettled() && (!open || second.isComplete())) {
      settle(List.of());
    }
  }

  private void settle(List<Share> returned) {
    settled = true;
    attempt.settled(returned);
  }

  /** As {@link Attempt#collect}. */
  void collect(List<Exchange> counted, List<Share> leftOut) {
    peers.loop.requireInLoop();
    if (answered) {
      counted.add(exchange);
    } else if (second != null) {
      second.collect(counted, leftOut);
    } else {
      leftOut.addAll(shares);
    }
  }
}
