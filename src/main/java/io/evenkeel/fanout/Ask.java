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
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One request for some units. If it is overdue, or a relay's reply leaves owners out, a second
 * {@link Attempt} at the same units races it. The first complete answer counts, or else the fuller.
 * A request is never taken back, so work cannot be passed round for ever.
 */
final class Ask {
  private static final Counter HEDGED =
      Counter.builder()
          .name("evenkeel_hedged_owners")
          .help("Owners asked a second time in a frame for being late")
          .withoutExemplars()
          .register();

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
      return new AskRange(gather.frame, glossary.known(), owners.getFirst(), owners.getLast());
    }
    List<Share> shares = new ArrayList<>(units.size());
    units.forEach(unit -> shares.add(((Unit.Single) unit).share()));
    return new AskShares(gather.frame, glossary.known(), shares);
  }

  /** Whether its outcome is undecided, and can still count. */
  boolean matters() {
    return !settled && attempt.matters();
  }

  /** Whether that server is working on these units, or has had its say, here or further up. */
  boolean involves(int other) {
    Ask above = attempt.parent();
    return (other == server && (open || reply != null)) || (above != null && above.involves(other));
  }

  void check() {
    long ageNanos = gather.ageNanos() - sentAtNanos;
    if (!settled && open && ageNanos >= Lateness.GRACE_NANOS) {
      peers.lateness.doubt(address, false);
      int hops = units.getFirst() instanceof Unit.Range ? 2 : 1;
      if (peers.lateness.isLost(address)) {
        failed(false);
      } else if (gather.isOverdue(ageNanos, hops, peers.lateness.isLate(address))) {
        hedge();
      }
    }
    if (second != null && matters()) {
      second.check();
    }
  }

  /** A costly frame's time says little about its server, so only a cheap one makes it late. */
  private void hedge() {
    if (!overdue) {
      overdue = true;
      peers.get(server).overdue++;
      debt = gather.frame.costly() ? null : peers.lateness.overdue(address, false);
    }
    if (second == null && peers.lateness.budget().allowsMore()) {
      HEDGED.inc(units.getFirst().owners().size());
      // About half of a request's cost is fixed, and half follows its shares.
      peers.lateness.budget().spend((1 + tryAgain()) / 2.0);
    }
  }

  /** Returns how many requests that took. */
  private int tryAgain() {
    second = new Attempt(gather, this);
    return second.start(units);
  }

  private void ended(@Nullable Reply got, @Nullable Throwable failure) {
    if (debt != null) {
      debt.settle();
    }
    if (got != null) {
      peers.maps.heard(address, got.newestMap());
      if (!got.isRefusal()) {
        gather.answered(server, gather.ageNanos() - sentAtNanos);
      }
    } else if (Futures.cause(requireNonNull(failure)) instanceof CallException call
        && call.kind() == CallException.Kind.UNREACHABLE) {
      peers.lateness.unreachable(address, false);
    }
    if (open && matters()) {
      if (got == null || got.isRefusal()) {
        failed(got != null && got.coverage().outdated());
      } else {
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

  private void take(Reply got) {
    open = false;
    reply = got;
    glossary = glossary.with(got.glossary());
    peers.get(server).glossary = glossary;
    gather.wasLast(got.coverage().slowest());
    List<Unit> refused = new ArrayList<>();
    if (!got.refusedGroups().isEmpty()) {
      units = new ArrayList<>(units);
      units.removeIf(unit -> isIn(unit, got.refusedGroups()) && refused.add(unit));
      gather.failed(server, refused, false);
    }
    peers.outages.answered(units);
    if (leftOut() == 0) {
      second = null;
      if (units.getFirst() instanceof Unit.Range range) {
        range.wasAnsweredBy(server);
      }
      settle(refused);
    } else if (isBelieved()) {
      settle(List.of());
    } else if (second == null) {
      var _ = tryAgain();
    } else {
      decide();
    }
  }

  private static boolean isIn(Unit unit, List<Integer> groups) {
    return unit instanceof Unit.Single(Share share) && groups.contains(share.group());
  }

  /**
   * A relay that leaves owners out may be at fault itself, through its own links, so it is believed
   * only if another has done the same. Each may have waited once for the owners. A frame that took
   * much longer, or that is outdated, tells nothing about the next.
   */
  private boolean isBelieved() {
    Ask other = attempt.parent();
    while (other != null && other.reply == null) {
      other = other.attempt.parent();
    }
    if (other != null
        && !coverage().outdated()
        && gather.ageNanos() < 3 * peers.lateness.patienceNanos()) {
      peers.outages.confirm(units.getFirst(), Math.min(leftOut(), other.leftOut()));
    }
    return other != null || peers.outages.isConfirmed(units.getFirst(), leftOut());
  }

  /** Settles, if the second attempt is complete or nothing better can come. */
  void decide() {
    if (second != null && second.isSettled() && (!open || second.missingOwners() == 0)) {
      if (reply != null && second.missingOwners() < leftOut()) {
        peers.lateness.blame(address);
      }
      settle(List.of());
    }
  }

  private void settle(List<Unit> returned) {
    settled = true;
    attempt.settled(returned);
  }

  /** As {@link Attempt#collect}. */
  void collect(List<Ask> counted, Set<Integer> missing) {
    if (second != null && (reply == null || second.missingOwners() < leftOut())) {
      second.collect(counted, missing);
    } else if (reply != null) {
      counted.add(this);
      missing.addAll(coverage().missing());
    } else {
      units.forEach(unit -> missing.addAll(unit.owners()));
    }
  }

  AnswerMerger.Input answers() {
    return new AnswerMerger.Input(requireNonNull(reply).answers(), glossary);
  }

  Coverage coverage() {
    return requireNonNull(reply).coverage();
  }

  private int leftOut() {
    return coverage().missing().size();
  }
}
