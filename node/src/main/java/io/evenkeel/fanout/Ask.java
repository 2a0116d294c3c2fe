package io.evenkeel.fanout;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.HedgePolicy.Decision;
import io.evenkeel.runtime.HedgePolicy.Kind;
import io.evenkeel.runtime.PeerState;
import io.evenkeel.runtime.Tunable;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request for some shares. If it is overdue, a second {@link Attempt} at the same shares races
 * it. The first answer counts, and the shares that it leaves out are asked for elsewhere. A request
 * that can still count is never taken back, so work cannot be passed round for ever.
 */
final class Ask {
  private static final Counter HEDGED =
      Counter.builder()
          .name("evenkeel_hedged_owners")
          .help("Owners asked a second time in a frame for being late")
          .withoutExemplars()
          .register();

  /** A server is pinged once a request has been out for this many frames. */
  private static final int QUIET_FRAMES = 3;

  /** No request is expected to take more than so many times the frame's median one. */
  private static final int MOST_MEDIANS = 2;

  /**
   * A hedge waits for so many times the frame's work once it is overdue. In the scale simulator, 6
   * halves the hedges and takes 5% off p99. It is off because a like rule had the longer tail at
   * 8,000 searches a second on 48 machines. Turn it on where servers are short of CPU and few
   * hedges win. See journal/hedging.md.
   */
  private static final double HEDGE_FRAMES = Tunable.number("hedgeFrames", 0);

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
  private long number;
  private double work;
  private long expectedNanos;
  private boolean overdue;
  private long overdueAtNanos;
  private long forecastAtNanos;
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
    exchange = new Exchange(gather, address, server);
  }

  void send() {
    peers.loop.requireInLoop();
    work = gather.frame.searches() * peers.coverCost.workOf(server, shares);
    number = peers.get(server).sent(work, peers.frames, peers.loop.nowNanos());
    expectedNanos = peers.travelNanos + (long) (work * 1e9 / peers.capacityOf(server));
    boolean regular = gather.isStarting() && asksForItsOwn();
    exchange.send(
        gather.frame,
        regular,
        (frame, known) -> new AskShares(frame, known, shares, gather.hold),
        this::ended);
  }

  private boolean asksForItsOwn() {
    for (Share share : shares) {
      if (share.owner() == server) {
        return true;
      }
    }
    return false;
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
    if (!settled && open) {
      Decision decision = exchange.judge(Kind.SEARCH, usualNanos());
      if (decision != Decision.WAIT
          || exchange.ageNanos() >= QUIET_FRAMES * gather.frame.tick().periodNanos()) {
        peers.detector.watch(address);
      }
      var _ = peers.detours.find(server); // So that one is known by the time the server is lost.
      if (decision == Decision.FAIL_OVER) {
        failed(false);
      } else if (decision != Decision.WAIT) {
        noteOverdue();
      }
      if (decision == Decision.HEDGE && second == null && mayHedge()) {
        HEDGED.inc();
        peers.times.count(Event.HEDGED, 1);
        second = new Attempt(gather, this);
        // About half of a request's cost is fixed, and half follows its shares.
        peers.budget.spend(gather.weight * (1 + second.start(shares)) / 2);
      }
    }
    if (second != null && matters()) {
      second.check();
    }
  }

  /** A server that was knowingly given more than the others, for its speed, may take longer. */
  private long usualNanos() {
    long median = gather.medianNanos();
    return median < 0 ? median : Math.clamp(expectedNanos, median, MOST_MEDIANS * median);
  }

  private void noteOverdue() {
    if (!overdue) {
      overdue = true;
      overdueAtNanos = exchange.ageNanos();
      exchange.holdAgainstReceiver();
      peers.times.count(Event.OVERDUE, 1);
      peers.get(server).overdue++;
    }
  }

  /** Nobody waits for a drill, and a {@link Hold} is worth waiting for. */
  private boolean mayHedge() {
    if (exchange.isStuck() || peers.detector.isDown(address)) {
      return true;
    }
    return !gather.frame.isDrill()
        && gather.hold.isNone()
        && (peers.hasStopped(address) || (isWorthItsCost() && othersHaveTime()));
  }

  /** A forecast that says no stands until they could have, and for a tick at most. */
  private boolean othersHaveTime() {
    long ageNanos = exchange.ageNanos();
    if (ageNanos < forecastAtNanos) {
      return false;
    }
    double nanos = new Forecast(gather, false).untilOthersHaveTime(shares, server, ageNanos);
    forecastAtNanos = ageNanos + (long) Math.min(nanos, (double) Tick.NANOS);
    return nanos == 0;
  }

  /**
   * A hedge costs the neighbours several times the frame's work, and a server that answers pings
   * mostly finishes a large frame before they could.
   */
  private boolean isWorthItsCost() {
    double workNanos = gather.frame.searches() * 1e9 / peers.medianCapacity;
    return peers.detector.stateOf(address).isAtLeast(PeerState.SUSPECT)
        || exchange.ageNanos() - overdueAtNanos
            >= HEDGE_FRAMES * Math.min(workNanos, (double) gather.medianNanos());
  }

  /** A request that lost its race was cancelled, and its refusal shows how slow its server is. */
  private void ended(@Nullable Reply got) {
    peers.get(server).ended(number);
    if (got != null) {
      peers.get(server).heard(got, work, peers.loop.nowNanos());
      gather.lagging.heard(server, got, shares);
    }
    if (got != null && (!got.isRefusal() || (overdue && gather.done))) {
      peers.get(server).answered(exchange.ageNanos());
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

  /** Call it once its outcome cannot count. */
  void cancel() {
    peers.loop.requireInLoop();
    exchange.cancel();
    dropSecond();
  }

  private void dropSecond() {
    if (second != null) {
      second.cancel();
      second = null;
    }
  }

  private void take(Reply got) {
    open = false;
    answered = true;
    dropSecond();
    exchange.accept(got, Kind.SEARCH);
    peers.outages.answered(gather.frame.indexId(), shares, got.leftOut());
    gather.failed(address, got.leftOut(), false);
    settle(got.leftOut());
  }

  /** Settles, if the second attempt is complete or nothing better can come. */
  void decide() {
    peers.loop.requireInLoop();
    if (second != null && second.isSettled() && (!open || second.isComplete())) {
      peers.times.count(Event.HEDGES_WON, open && !settled ? 1 : 0);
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
