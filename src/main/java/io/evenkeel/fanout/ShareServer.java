package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.FrameTimes.Cause;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Platform;
import io.evenkeel.wire.Codec;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's side of a search: answers the shares that it may, and refuses the rest. */
public final class ShareServer {
  private static final Logger LOG = LoggerFactory.getLogger(ShareServer.class);

  private static final Counter FRAMES =
      Counter.builder()
          .name("evenkeel_share_frames")
          .help("Frames answered by this server")
          .withoutExemplars()
          .register();
  private static final Counter SEARCHES =
      Counter.builder()
          .name("evenkeel_share_searches")
          .help("Plans run on this server, covers included")
          .withoutExemplars()
          .register();

  /**
   * Where frames run. Costly ones have their own threads, so that cheap ones never wait for them.
   *
   * @param each how many frames either of them runs at once
   */
  public record Threads(Executor cheap, Executor costly, int each) {
    public Threads(Executor cheap, Executor costly) {
      this(cheap, costly, 1);
    }
  }

  /** What one lane has to itself. */
  private record Desk(
      FrameQueue queue,
      Askers askers,
      AtomicReference<Glossary> glossary,
      AtomicReference<SearchWork> work) {
    Desk(Loop loop, Lane lane, Executor threads, int count) {
      this(
          new FrameQueue(threads, new CapacityMeter(loop, lane, count)),
          new Askers(loop, lane),
          new AtomicReference<>(new Glossary()),
          new AtomicReference<>(SearchWork.NONE));
    }

    void count(SearchWork done) {
      work.accumulateAndGet(done, SearchWork::plus);
    }
  }

  /** One request's stay on this server. */
  private record Visit(AskShares ask, Desk desk, long deadlineNanos, FrameTimes times) {}

  private final int self;
  private final ShareIndex index;
  private final ShareGuard guard;
  private final MapWait mapWait;
  private final AnswerRoom room = AnswerRoom.ofHeap();
  private final Desk cheap;
  private final Desk costly;
  private final SlowFrames slowFrames;

  private ShareServer(
      int self, ShareIndex index, ShareGuard guard, MapWait mapWait, Threads threads) {
    this.self = self;
    this.index = index;
    this.guard = guard;
    this.mapWait = mapWait;
    slowFrames = new SlowFrames(mapWait.loop(), LOG::info);
    cheap = new Desk(mapWait.loop(), Lane.CHEAP, threads.cheap, threads.each);
    costly = new Desk(mapWait.loop(), Lane.COSTLY, threads.costly, threads.each);
  }

  /**
   * Has frames refused until they are served. A frame that the process could not read yet would be
   * dropped, and its sender would wait for a server that answers pings.
   */
  public static void refuseFramesForNow() {
    Codec.accept(Protocol.AskFrame.class);
  }

  public static ShareServer serve(
      int self,
      Loop loop,
      Calls calls,
      MapSource maps,
      ShareIndex index,
      ShareGuard guard,
      Threads threads) {
    var server = new ShareServer(self, index, guard, new MapWait(loop, maps), threads);
    calls.serve(AskShares.class, Runnable::run, server::receive);
    return server;
  }

  public SearchWork work(Lane lane) {
    return (lane == Lane.COSTLY ? costly : cheap).work.get();
  }

  private CompletableFuture<Reply> receive(AskShares ask) {
    Frame frame = ask.frame();
    Desk desk = frame.costly() ? costly : cheap;
    var visit =
        new Visit(ask, desk, nowNanos() + frame.waitNanos(), new FrameTimes(mapWait.loop()));
    return desk.askers.serve(
        frame, () -> mapWait.asOf(frame, map -> confirmAndQueue(visit, map)), desk.queue::load);
  }

  private CompletableFuture<Reply> confirmAndQueue(Visit visit, ClusterMap asOf) {
    visit.times.waitedFor(Cause.MAP);
    long indexId = visit.ask.frame().indexId();
    return Verdicts.passing(
            visit.ask.shares(), it -> guard.confirm(it.group(), it.owner(), indexId, asOf))
        .thenCompose(confirmed -> queue(visit, asOf, confirmed));
  }

  /** The reply is held until its shares are cleared. If one is not, it starts over without. */
  private CompletableFuture<Reply> queue(Visit visit, ClusterMap asOf, List<Share> confirmed) {
    visit.times.waitedFor(Cause.EDITS);
    if (visit.desk.queue.isFull()) {
      visit.desk.count(SearchWork.DROPPED_FRAME);
      return completedFuture(mapWait.refusal());
    }
    Map<Share, CompletableFuture<Boolean>> holds = new LinkedHashMap<>();
    Supplier<Reply> answering =
        () -> {
          visit.times.searchBegan();
          Reply reply = answer(visit, asOf, confirmed, holds);
          visit.times.searchEnded();
          return reply;
        };
    return visit
        .desk
        .queue
        .add(visit.ask.frame(), answering)
        .thenCompose(
            reply ->
                Verdicts.remaining(confirmed, holds)
                    .thenCompose(
                        cleared ->
                            cleared.size() == confirmed.size()
                                ? release(visit, reply)
                                : queue(visit, asOf, cleared)));
  }

  private CompletableFuture<Reply> release(Visit visit, Reply reply) {
    if (!visit.ask.frame().costly()) {
      visit.times.waitedFor(Cause.EDITS);
      slowFrames.ended(visit.times);
    }
    return completedFuture(reply);
  }

  /**
   * If a lease ends during the search, the answers cannot be unmixed, so it starts over without.
   */
  private Reply answer(
      Visit visit,
      ClusterMap asOf,
      List<Share> confirmed,
      Map<Share, CompletableFuture<Boolean>> holds) {
    AskShares ask = visit.ask;
    Desk desk = visit.desk;
    long indexId = ask.frame().indexId();
    index.awaitNew(indexId);
    List<Share> shares = allowed(confirmed, indexId, asOf);
    while (!shares.isEmpty()) {
      try (ShareIndex.Snapshot snapshot = index.open(indexId, asOf, shares);
          var writer = new AnswerWriter(desk.glossary.updateAndGet(Glossary::orFresh), room)) {
        List<Integer> refused = snapshot.refused();
        List<Share> searched =
            shares.stream().filter(share -> !refused.contains(share.group())).toList();
        var uncleared =
            Verdicts.open(searched, it -> guard.clear(it.group(), it.owner(), indexId, asOf));
        PackedAnswers answers =
            searched.isEmpty()
                ? null
                : run(ask.frame(), snapshot, searched, desk, writer, visit.deadlineNanos);
        if (answers == null) {
          break;
        }
        shares = allowed(searched, indexId, asOf);
        if (shares.size() == searched.size()) {
          holds.putAll(uncleared);
          return reply(ask, asOf, answers, searched);
        }
      }
    }
    return mapWait.refusal();
  }

  /** Returns null as soon as nobody waits for the answers. */
  private @Nullable PackedAnswers run(
      Frame frame,
      ShareIndex.Snapshot snapshot,
      List<Share> shares,
      Desk desk,
      AnswerWriter writer,
      long deadlineNanos) {
    long startCpuNanos = Platform.threadCpuNanos();
    int owners = owners(shares);
    int searches = 0;
    for (var plans = new PlanReader(frame.packedJobs()); plans.hasNext(); searches++) {
      if (nowNanos() - deadlineNanos > 0) {
        desk.count(SearchWork.DROPPED_FRAME);
        return null;
      }
      run(plans.next(), owners, snapshot, writer);
    }
    boolean covers = shares.stream().anyMatch(share -> share.owner() != self);
    long cpuNanos = Platform.threadCpuNanos() - startCpuNanos;
    desk.count(new SearchWork(searches, covers ? searches : 0, cpuNanos, 0));
    SEARCHES.inc(searches);
    FRAMES.inc();
    return writer.finish();
  }

  private static int owners(List<Share> shares) {
    return (int) shares.stream().mapToInt(Share::owner).distinct().count();
  }

  /** Where several owners' buckets take one answer past a limit, it is cut as one owner's is. */
  private static void run(
      Plan asked, int owners, ShareIndex.Snapshot snapshot, AnswerWriter writer) {
    Plan plan = owners == 1 ? asked : asked.forOwners(owners);
    writer.begin(plan);
    try {
      snapshot.search(plan, writer);
      writer.end();
    } catch (ApiException failure) {
      if (!plan.equals(asked)) {
        run(asked, 1, snapshot, writer);
      } else {
        writer.fail(failure);
      }
    } catch (UncheckedIOException damage) {
      throw damage; // The fault is this server's, so the others should cover the whole frame.
    } catch (RuntimeException failure) {
      LOG.warn("A search failed", failure);
      writer.fail(new ApiException(500, "search_phase_execution_exception", failure.toString()));
    }
  }

  private Reply reply(AskShares ask, ClusterMap asOf, PackedAnswers answers, List<Share> searched) {
    List<Share> refused = ask.shares().stream().filter(each -> !searched.contains(each)).toList();
    return new Reply(
        answers.bytes(),
        answers.glossary().beyond(ask.known()),
        refused,
        new Coverage(List.of(), false, mapWait.redefinedBy(asOf), self),
        mapWait.maps().current().version(),
        Load.UNKNOWN);
  }

  /** Each group is asked about once, so that its shares are all allowed or all refused. */
  private List<Share> allowed(List<Share> shares, long indexId, ClusterMap asOf) {
    List<Integer> barred =
        shares.stream()
            .map(Share::group)
            .distinct()
            .filter(group -> !guard.canAnswer(group, indexId, asOf.version()))
            .toList();
    return shares.stream().filter(share -> !barred.contains(share.group())).toList();
  }

  private long nowNanos() {
    return mapWait.loop().nowNanos();
  }
}
