package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.FanOutTimes.Stage;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.FailureDetector;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.HedgePolicy.Decision;
import io.evenkeel.runtime.HedgePolicy.Kind;
import io.evenkeel.runtime.HedgePolicy.Pending;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request of a frame, to a server or a relay, and its reply. */
final class Exchange {
  final Address to;

  /** As {@link Stage#TRAVEL}, once there is a reply. */
  long travelNanos;

  /** From when its reply may be shown. */
  long dueNanos;

  private final Gather gather;
  private final Peers peers;
  private final Peers.Link link;
  private final int firstServer;
  private final long number;
  private final long sentAtNanos;

  /** By the real clock, which goes on while this node pauses. */
  private final long leftAtNanos;

  private @Nullable PeerGlossary glossary;
  private FailureDetector.@Nullable Debt debt;
  private @Nullable Reply reply;
  private boolean ended;
  private boolean cancelled;

  /** It is for {@code firstServer}, or for the range that begins with it. */
  Exchange(Gather gather, Address to, int firstServer) {
    this.gather = gather;
    this.to = to;
    this.firstServer = firstServer;
    peers = gather.peers;
    link = peers.link(to);
    number = peers.newNumber();
    glossary = peers.glossaries.of(to);
    sentAtNanos = gather.ageNanos();
    leftAtNanos = peers.loop.nowNanos();
  }

  /**
   * Only a regular request tells of demand, and hears of load. Any other receiver has its own
   * askers for the same routers, which would be counted twice.
   *
   * @param regular whether it is among the frame's first, and to a relay or an owner
   * @param whenEnded gets the reply, or null if the call failed
   */
  void send(
      Frame frame,
      boolean regular,
      BiFunction<Frame, Glossary.Known, Protocol.AskFrame> request,
      Consumer<@Nullable Reply> whenEnded) {
    peers.loop.requireInLoop();
    gather.sent.add(this);
    gather.leastToCome.addAndGet(gather.isStarting() ? 1 : 0);
    peers.times.count(Event.REQUESTS, 1);
    Frame own = frame.asRequest(number, gather.leftNanos(), regular ? frame.demand() : Demand.NONE);
    Glossary.Known known = glossary == null ? Glossary.Known.NO_COPY : glossary.known();
    var _ =
        peers
            .calls
            .call(to, request.apply(own, known), FanOut.LONGEST_WAIT)
            .whenComplete(
                (got, failure) ->
                    queue(
                        got,
                        () -> {
                          ended(got, failure, regular);
                          whenEnded.accept(got);
                        }));
  }

  /** A reply takes room while it waits for the loop. If there is none, its frame is refused. */
  private void queue(@Nullable Reply got, Runnable taking) {
    // A reply that is too large by itself is for the loop to judge.
    long bytes = got == null ? 0 : Math.min(got.bytes(), peers.inbox.mostBytes());
    if (peers.inbox.tryTake(bytes)) {
      Runnable task =
          () -> {
            peers.inbox.giveBack(bytes);
            taking.run();
          };
      // Noting a reply takes less than waking the loop would, unless the merge follows.
      if (gather.leastToCome.decrementAndGet() > 0 && got != null && !gather.frame.costly()) {
        peers.loop.executeHere(task);
      } else {
        peers.loop.execute(task);
      }
    } else {
      peers.loop.execute(
          () -> {
            ended(null, null, false);
            gather.refuse(peers.inbox.full());
          });
    }
  }

  private void ended(@Nullable Reply got, @Nullable Throwable failure, boolean regular) {
    ended = true;
    if (debt != null) {
      debt.settle();
    }
    if (got != null) {
      gather.metFullQueue |= got.queueFull();
      peers.maps.heard(to, got.newestMap());
      // If this node is behind with its messages, every pong is late, and asking others adds more.
      peers.detector.heard(to);
      travelNanos = peers.loop.nowNanos() - leftAtNanos - got.heldNanos();
      peers.times.took(Stage.TRAVEL, travelNanos);
      boolean delayed = travelNanos > peers.timing.hedging().eager().nanos(peers.travelNanos, 1);
      link.delayedInARow = delayed ? link.delayedInARow + 1 : 0;
      link.heardAtNanos = peers.loop.nowNanos();
      peers.heard(firstServer, regular ? got.load() : Load.UNKNOWN, gather.namesServers());
    } else if (failure != null
        && Futures.cause(failure) instanceof CallException call
        && call.kind() == CallException.Kind.UNREACHABLE) {
      peers.detector.unreachable(to);
    }
  }

  boolean hasEnded() {
    return ended;
  }

  long ageNanos() {
    return gather.ageNanos() - sentAtNanos;
  }

  /** For how much of its age its receiver has sent no reply, to this or any other request. */
  long quietNanos() {
    return Math.min(ageNanos(), peers.loop.nowNanos() - link.heardAtNanos);
  }

  /** Whether it has taken so long that it may be lost. A costly frame may take any time. */
  boolean isStuck() {
    return !gather.frame.costly()
        && ageNanos() - peers.usualNanos >= peers.timing.hedging().stuckNanos();
  }

  Decision judge(Kind kind, long usualNanos) {
    peers.loop.requireInLoop();
    int hops = (1 + (kind == Kind.RELAY ? gather.cut.tiers() : 0)) * gather.stride();
    if (ageNanos() < peers.timing.hedging().eager().graceNanos()) {
      return Decision.WAIT;
    }
    var pending =
        new Pending(
            kind,
            hops,
            ageNanos(),
            quietNanos(),
            usualNanos,
            gather.isInNoQueue(),
            isStuck(),
            peers.areSaturated());
    return peers.timing.hedging().decide(pending, peers.detector.stateOf(to), peers.budget.funds());
  }

  /** Makes its receiver slow until it ends. A costly frame's time says too little for that. */
  void holdAgainstReceiver() {
    peers.loop.requireInLoop();
    if (debt == null && !ended && !gather.frame.costly()) {
      debt = peers.detector.overdue(to);
    }
  }

  /** Takes the reply for the merge. */
  void accept(Reply got, Kind kind) {
    peers.loop.requireInLoop();
    reply = got;
    dueNanos = peers.loop.nowNanos() + Timing.promise(got.earlyNanos());
    gather.lastPeer = to;
    gather.path =
        CriticalPath.of(got, kind == Kind.RELAY, leftAtNanos - gather.leftAtNanos, travelNanos);
    learnGlossary(got);
    if (got.coverage().slowest() >= 0) { // A relay may have heard from nobody.
      gather.slowest = got.coverage().slowest();
    }
  }

  void learnGlossary(Reply got) {
    peers.loop.requireInLoop();
    glossary = peers.glossaries.learn(to, glossary, got.glossary());
  }

  /** One unanswered request keeps a finished frame in memory until its call times out. */
  void dropReply() {
    peers.loop.requireInLoop();
    glossary = null;
    reply = null;
  }

  /** Tells a receiver that has not replied that nobody waits any longer. */
  void cancel() {
    peers.loop.requireInLoop();
    if (!ended && !cancelled) {
      cancelled = true;
      var _ =
          peers.calls.call(
              to, new Protocol.Cancel(number, gather.frame.costly()), FanOut.LONGEST_WAIT);
    }
  }

  AnswerMerger.Input answers() {
    return new AnswerMerger.Input(requireNonNull(reply).answers(), requireNonNull(glossary));
  }

  Coverage coverage() {
    return requireNonNull(reply).coverage();
  }
}
