package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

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

  private final int self;
  private final ShareIndex index;
  private final ShareGuard guard;
  private final MapWait mapWait;
  private final AnswerRoom room = AnswerRoom.ofHeap();
  private final Desk cheap;
  private final Desk costly;

  private ShareServer(
      int self, ShareIndex index, ShareGuard guard, MapWait mapWait, Threads threads) {
    this.self = self;
    this.index = index;
    this.guard = guard;
    this.mapWait = mapWait;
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
    long deadlineNanos = nowNanos() + frame.waitNanos();
    return desk.askers.serve(
        frame,
        () -> mapWait.asOf(frame, map -> confirmAndQueue(ask, map, deadlineNanos)),
        desk.queue::load);
  }

  private CompletableFuture<Reply> confirmAndQueue(
      AskShares ask, ClusterMap asOf, long deadlineNanos) {
    long indexId = ask.frame().indexId();
    return Verdicts.passing(
            ask.shares(), it -> guard.confirm(it.group(), it.owner(), indexId, asOf))
        .thenCompose(confirmed -> queue(ask, asOf, confirmed, deadlineNanos));
  }

  /** The reply is held until its shares are cleared. If one is not, it starts over without. */
  private CompletableFuture<Reply> queue(
      AskShares ask, ClusterMap asOf, List<Share> confirmed, long deadlineNanos) {
    Desk desk = ask.frame().costly() ? costly : cheap;
    if (desk.queue.isFull()) {
      desk.count(SearchWork.DROPPED_FRAME);
      return completedFuture(mapWait.refusal());
    }
    Map<Share, CompletableFuture<Boolean>> holds = new LinkedHashMap<>();
    return desk.queue
        .add(ask.frame(), () -> answer(ask, asOf, confirmed, holds, desk, deadlineNanos))
        .thenCompose(
            reply ->
                Verdicts.remaining(confirmed, holds)
                    .thenCompose(
                        cleared ->
                            cleared.size() == confirmed.size()
                                ? completedFuture(reply)
                                : queue(ask, asOf, cleared, deadlineNanos)));
  }

  /**
   * If a lease ends during the search, the answers cannot be unmixed, so it starts over without.
   */
  private Reply answer(
      AskShares ask,
      ClusterMap asOf,
      List<Share> confirmed,
      Map<Share, CompletableFuture<Boolean>> holds,
      Desk desk,
      long deadlineNanos) {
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
                : run(ask.frame(), snapshot, searched, desk, writer, deadlineNanos);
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
