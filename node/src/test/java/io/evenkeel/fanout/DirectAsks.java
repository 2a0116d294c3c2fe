package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks a chosen server for shares, as a router might, with no hedges or covers of its own. */
public final class DirectAsks {
  private static final Duration WAIT = Duration.ofSeconds(5);

  private final Loop loop;
  private final Calls calls;
  private long requests;

  public DirectAsks(Loop loop, Calls calls) {
    this.loop = loop;
    this.calls = calls;
  }

  /**
   * Gives the shares' hits, or nothing if the server refuses any or does not answer. As a router
   * does, it drops an answer by a definition that has been replaced.
   */
  public CompletableFuture<Optional<List<Hit>>> ask(
      Address server, List<Share> shares, long indexId, long mapVersion, Plan plan) {
    var frame =
        new Frame(
            calls.self(),
            ++requests,
            mapVersion,
            indexId,
            false,
            WAIT.toNanos(),
            1,
            Demand.NONE,
            Load.UNKNOWN.capacity(),
            new Tick(0, 1),
            Jobs.plain(BareFrames.pack(List.of(plan))),
            new long[0],
            false);
    var ask = new Protocol.AskShares(frame, Glossary.Known.NO_COPY, shares, Hold.NONE);
    return calls
        .call(server, ask, WAIT)
        .thenCompose(this::whenDue)
        .handle(
            (reply, _) ->
                Optional.ofNullable(reply)
                    .filter(got -> !got.isRefusal() && got.leftOut().isEmpty())
                    .filter(got -> got.coverage().redefinedBy() == 0)
                    .map(
                        got ->
                            new PackedAnswers(got.answers(), new Glossary()).read(0, plan).hits()));
  }

  private CompletableFuture<Protocol.Reply> whenDue(Protocol.Reply reply) {
    return reply.earlyNanos() == 0
        ? CompletableFuture.completedFuture(reply)
        : loop.after(Duration.ofNanos(Timing.promise(reply.earlyNanos()))).thenApply(_ -> reply);
  }
}
