package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.fanout.FrameTimes.Cause;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.fanout.RecentAnswers.Answered;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.wire.Codec;
import io.prometheus.metrics.core.metrics.Counter;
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
      RecentAnswers recent,
      AtomicReference<Glossary> glossary,
      AtomicReference<SearchWork> work) {
    Desk(Loop loop, Lane lane, Executor threads, int count) {
      this(
          new FrameQueue(threads, new CapacityMeter(loop, lane, count)),
          new Askers(loop, lane),
          new RecentAnswers(loop),
          new AtomicReference<>(new Glossary()),
          new AtomicReference<>(SearchWork.NONE));
    }

    void count(SearchWork done) {
      work.accumulateAndGet(done, SearchWork::plus);
    }
  }

  /** One request's stay on this server. */
  private record Visit(
      AskShares ask,
      ClusterMap asOf,
      Desk desk,
      Deadline deadline,
      RecentAnswers.Known known,
      FrameTimes times) {}

  private final int self;
  private final ShareIndex index;
  private final HeldViews views;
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
    views = new HeldViews(mapWait.loop(), index);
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
    calls.serve(Protocol.Cancel.class, Runnable::run, server::cancel);
    return server;
  }

  public SearchWork work(Lane lane) {
    return (lane == Lane.COSTLY ? costly : cheap).work.get();
  }

  private CompletableFuture<Reply> receive(AskShares ask) {
    Frame frame = ask.frame();
    Desk desk = frame.costly() ? costly : cheap;
    var times = new FrameTimes(mapWait.loop());
    return desk.askers.serve(
        frame,
        deadline -> mapWait.asOf(frame, map -> reply(ask, map, desk, deadline, times)),
        desk.queue::load);
  }

  private CompletableFuture<Boolean> cancel(Protocol.Cancel cancel) {
    return completedFuture((cancel.costly() ? costly : cheap).askers.cancel(cancel.request()));
  }

  private CompletableFuture<Reply> reply(
      AskShares ask, ClusterMap asOf, Desk desk, Deadline deadline, FrameTimes times) {
    times.waitedFor(Cause.MAP);
    RecentAnswers.Entry entry = desk.recent.entryFor(ask);
    return entry
        .begin()
        .thenCompose(known -> confirmAndQueue(new Visit(ask, asOf, desk, deadline, known, times)))
        .whenComplete((answered, _) -> entry.end(answered))
        .thenApply(
            answered ->
                answered == null
                    ? mapWait.refusal().withQueueFull(desk.queue.isFull())
                    : replyWith(answered, ask, asOf))
        .thenApply(reply -> explained(reply, ask, asOf));
  }

  private Reply explained(Reply reply, AskShares ask, ClusterMap asOf) {
    List<Share> refused = reply.isRefusal() ? ask.shares() : reply.leftOut();
    if (refused.isEmpty()) {
      return reply;
    }
    return reply.withLagging(
        refused.stream()
            .map(Share::group)
            .distinct()
            .filter(group -> guard.needsOnlyTime(group, ask.frame().indexId(), asOf))
            .toList());
  }

  /** Gives null for a refusal, as the next steps do. */
  private CompletableFuture<@Nullable Answered> confirmAndQueue(Visit visit) {
    visit.times.waitedFor(Cause.QUEUE);
    long indexId = visit.ask.frame().indexId();
    return Verdicts.passing(
            visit.ask.shares(), it -> guard.confirm(it.group(), it.owner(), indexId, visit.asOf))
        .thenCompose(confirmed -> queue(visit, confirmed));
  }

  /** The reply is held until its shares are cleared. If one is not, it starts over without. */
  private CompletableFuture<@Nullable Answered> queue(Visit visit, List<Share> confirmed) {
    Desk desk = visit.desk;
    visit.times.waitedFor(Cause.EDITS);
    if (desk.queue.isFull()) {
      desk.count(SearchWork.DROPPED_FRAME);
      return completedFuture(null);
    }
    Map<Share, CompletableFuture<Boolean>> holds = new LinkedHashMap<>();
    Supplier<@Nullable Answered> answering =
        () -> {
          visit.times.searchBegan();
          Answered answered = answer(visit, confirmed, holds);
          visit.times.searchEnded();
          return answered;
        };
    return desk.queue
        .add(visit.ask.frame(), visit.ask.workFor(self), answering)
        .thenCompose(
            answered ->
                Verdicts.remaining(confirmed, holds)
                    .thenCompose(
                        cleared ->
                            cleared.size() == confirmed.size()
                                ? release(visit, answered)
                                : queue(visit, cleared)));
  }

  private CompletableFuture<@Nullable Answered> release(Visit visit, @Nullable Answered answered) {
    if (!visit.ask.frame().costly()) {
      visit.times.waitedFor(Cause.EDITS);
      slowFrames.ended(visit.times);
    }
    return completedFuture(answered);
  }

  /**
   * If a lease ends during the search, the answers cannot be unmixed, so it starts over without.
   */
  private @Nullable Answered answer(
      Visit visit, List<Share> confirmed, Map<Share, CompletableFuture<Boolean>> holds) {
    ClusterMap asOf = visit.asOf;
    long indexId = visit.ask.frame().indexId();
    index.awaitNew(indexId);
    List<Share> shares = allowed(confirmed, indexId, asOf);
    while (!shares.isEmpty()) {
      Glossary glossary = visit.desk.glossary.updateAndGet(Glossary::orFresh);
      try (HeldViews.Loan loan = views.open(indexId, asOf, shares, visit.ask.hold());
          var run = new FrameRun(loan.view, glossary, room, visit.desk.queue)) {
        List<Integer> refused = loan.view.refused();
        List<Share> searched =
            refused.isEmpty()
                ? shares
                : shares.stream().filter(share -> !refused.contains(share.group())).toList();
        var uncleared =
            Verdicts.open(searched, it -> guard.clear(it.group(), it.owner(), indexId, asOf));
        PackedAnswers answers =
            searched.isEmpty()
                ? null
                : visit.known.complete(
                    visit.ask.frame(), searched, glossary, jobs -> run(visit, jobs, run, searched));
        if (answers == null) {
          break;
        }
        shares = allowed(searched, indexId, asOf);
        if (shares.size() == searched.size()) {
          holds.putAll(uncleared);
          loan.answered();
          return new Answered(searched, answers);
        }
      }
    }
    return null;
  }

  /** Returns null as soon as nobody waits for the answers. */
  private @Nullable PackedAnswers run(
      Visit visit, byte[] packedJobs, FrameRun run, List<Share> shares) {
    int owners = owners(shares);
    PackedAnswers answers =
        run.answer(packedJobs, owners, () -> visit.deadline.leftNanos(nowNanos()) > 0);
    if (answers == null) {
      visit.desk.count(SearchWork.DROPPED_FRAME);
      return null;
    }
    int searches = run.searches();
    boolean covers = owners > 1 || shares.getFirst().owner() != self;
    visit.desk.count(new SearchWork(searches, covers ? searches : 0, run.cpuNanos(), 0));
    SEARCHES.inc(searches);
    FRAMES.inc();
    return answers;
  }

  private static int owners(List<Share> shares) {
    var owners = new IntHashSet();
    for (Share share : shares) {
      owners.add(share.owner());
    }
    return owners.size();
  }

  private Reply replyWith(Answered answered, AskShares ask, ClusterMap asOf) {
    PackedAnswers answers = answered.answers();
    List<Share> searched = answered.shares();
    List<Share> refused =
        searched.equals(ask.shares())
            ? List.of()
            : ask.shares().stream().filter(each -> !searched.contains(each)).toList();
    return new Reply(
        answers.bytes(),
        answers.supplement(ask.known()),
        refused,
        new Coverage(List.of(), false, mapWait.redefinedBy(asOf), self),
        mapWait.maps().current().version(),
        null);
  }

  /** A group's shares are all allowed or all refused. */
  private List<Share> allowed(List<Share> shares, long indexId, ClusterMap asOf) {
    var barred = new IntHashSet();
    for (Share share : shares) {
      if (!guard.canAnswer(share.group(), indexId, asOf)) {
        barred.add(share.group());
      }
    }
    return barred.isEmpty()
        ? shares
        : shares.stream().filter(share -> !barred.contains(share.group())).toList();
  }

  private long nowNanos() {
    return mapWait.loop().nowNanos();
  }
}
