package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.fanout.FrameTimes.Cause;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.fanout.RecentAnswers.Answered;
import io.evenkeel.index.Share;
import io.evenkeel.index.match.SearchBudget;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleSupplier;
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
   * @param each how many threads either of them has
   * @param idlePart how much of the machine has been idle since it was last asked, or NaN
   */
  public record Threads(Executor cheap, Executor costly, int each, DoubleSupplier idlePart) {
    public Threads(Executor cheap, Executor costly) {
      this(cheap, costly, 1, () -> Double.NaN);
    }
  }

  /** What one lane has to itself. */
  private record Desk(
      FrameQueue queue,
      Askers askers,
      RecentAnswers recent,
      AtomicReference<Glossary> glossary,
      AtomicReference<SearchWork> work) {
    Desk(Loop loop, Lane lane, Executor threads, int count, RecentIdle idle) {
      this(
          new FrameQueue(threads, new CapacityMeter(loop, lane, count), idle),
          new Askers(loop, lane),
          new RecentAnswers(loop),
          new AtomicReference<>(new Glossary()),
          new AtomicReference<>(SearchWork.NONE));
    }

    void count(SearchWork done) {
      work.accumulateAndGet(done, SearchWork::plus);
    }
  }

  /**
   * One request's stay on this server.
   *
   * @param unreadable the shares whose bases could not be paged in, which waiting does not mend
   */
  private record Visit(
      AskShares ask,
      ClusterMap asOf,
      ShareGuard.Pass pass,
      Desk desk,
      Deadline deadline,
      RecentAnswers.Known known,
      FrameTimes times,
      List<Share> unreadable) {}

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
    var idle = new RecentIdle(mapWait.loop(), threads.idlePart);
    cheap = new Desk(mapWait.loop(), Lane.CHEAP, threads.cheap, threads.each, idle);
    costly = new Desk(mapWait.loop(), Lane.COSTLY, threads.costly, threads.each, idle);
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
    ShareGuard.Pass pass = guard.pass(ask.frame().indexId(), asOf);
    RecentAnswers.Entry entry = desk.recent.entryFor(ask);
    var unreadable = new CopyOnWriteArrayList<Share>();
    return entry
        .begin()
        .thenCompose(
            known ->
                confirmAndQueue(
                    new Visit(ask, asOf, pass, desk, deadline, known, times, unreadable)))
        .whenComplete((answered, _) -> entry.end(answered))
        .thenApply(
            answered ->
                answered == null
                    ? mapWait.refusal().withQueueFull(desk.queue.isFull())
                    : replyWith(answered, ask, asOf, times))
        .thenApply(reply -> explained(reply, ask, asOf, unreadable));
  }

  private Reply explained(Reply reply, AskShares ask, ClusterMap asOf, List<Share> unreadable) {
    List<Share> refused = reply.isRefusal() ? ask.shares() : reply.leftOut();
    if (refused.isEmpty()) {
      return reply;
    }
    return reply.withLagging(
        refused.stream()
            .filter(share -> !unreadable.contains(share))
            .map(Share::group)
            .distinct()
            .filter(group -> guard.needsOnlyTime(group, ask.frame().indexId(), asOf))
            .toList());
  }

  /** Gives null for a refusal, as the next steps do. */
  private CompletableFuture<@Nullable Answered> confirmAndQueue(Visit visit) {
    visit.times.waitedFor(Cause.QUEUE);
    return Verdicts.passing(visit.ask.shares(), it -> visit.pass.confirm(it.group(), it.owner()))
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
    Supplier<CompletableFuture<@Nullable Answered>> answering =
        () -> {
          visit.times.searchBegan();
          long indexId = visit.ask.frame().indexId();
          index.awaitNew(indexId);
          return answer(visit, allowed(confirmed, indexId, visit.asOf), holds)
              .whenComplete((_, _) -> visit.times.searchEnded());
        };
    return desk.queue
        .add(visit.ask.frame(), desk.queue.coverCost.workOf(self, visit.ask.shares()), answering)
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

  /** What is left to answer when a base cannot be paged in. The index reports why. */
  private static List<Share> without(Set<Integer> owners, List<Share> shares, Visit visit) {
    List<Share> others = shares.stream().filter(share -> !owners.contains(share.owner())).toList();
    List<Share> left = others.size() < shares.size() ? others : List.of();
    visit.unreadable.addAll(shares.stream().filter(share -> !left.contains(share)).toList());
    return left;
  }

  /**
   * If a lease ends during the search, the answers cannot be unmixed, so it starts over without.
   */
  private CompletableFuture<@Nullable Answered> answer(
      Visit visit, List<Share> shares, Map<Share, CompletableFuture<Boolean>> holds) {
    if (shares.isEmpty()) {
      return completedFuture(null);
    }
    long indexId = visit.ask.frame().indexId();
    HeldViews.Loan loan = views.open(indexId, visit.asOf, shares, visit.pass, visit.ask.hold());
    CompletableFuture<?> pagedIn = loan.view.pageIn();
    if (pagedIn != null) {
      Set<Integer> pagedOut = loan.view.pagedOutOwners();
      loan.close(); // The thread is free for other frames meanwhile.
      return pagedIn
          .handle((_, failure) -> failure == null ? shares : without(pagedOut, shares, visit))
          .thenCompose(
              left ->
                  visit.desk.queue.onThread(
                      () -> answer(visit, allowed(left, indexId, visit.asOf), holds)));
    }
    var stillAllowed = new ArrayList<Share>(0);
    Supplier<CompletableFuture<@Nullable Answered>> searching =
        () -> {
          List<Integer> refused = loan.view.refused();
          List<Share> searched =
              refused.isEmpty()
                  ? shares
                  : shares.stream().filter(share -> !refused.contains(share.group())).toList();
          var uncleared =
              Verdicts.open(
                  searched,
                  it -> visit.pass.clear(it.group(), it.owner(), loan.view.shown(it.group())));
          return run(visit, loan.view, searched)
              .thenApply(
                  answers -> {
                    if (answers == null) {
                      return null;
                    }
                    List<Share> left = allowed(searched, indexId, visit.asOf);
                    if (left.size() < searched.size()) {
                      stillAllowed.addAll(left);
                      return null;
                    }
                    holds.putAll(uncleared);
                    loan.answered();
                    return new Answered(
                        searched,
                        answers,
                        visit.known.dueNanos(visit.pass.earlyNanos() + nowNanos()));
                  });
        };
    return completedFuture(loan)
        .thenCompose(_ -> searching.get())
        .whenComplete((_, _) -> loan.close())
        .thenCompose(
            answered ->
                answered == null ? answer(visit, stillAllowed, holds) : completedFuture(answered));
  }

  /** Gives null if there is no share, and as soon as nobody waits for the answers. */
  private CompletableFuture<@Nullable PackedAnswers> run(
      Visit visit, ShareIndex.Snapshot view, List<Share> shares) {
    if (shares.isEmpty()) {
      return completedFuture(null);
    }
    Desk desk = visit.desk;
    desk.queue.coverCost = view.coverCost();
    Glossary glossary = desk.glossary.updateAndGet(Glossary::orFresh);
    byte[] jobs = visit.known.lacking(visit.ask.frame(), shares, glossary);
    int owners = owners(shares);
    boolean covers = owners > 1 || shares.getFirst().owner() != self;
    // A held view may be gone by the time that the search came again.
    boolean brief =
        !visit.ask.frame().costly()
            && visit.ask.hold().isNone()
            && visit.asOf.featureLevel() >= SearchBudget.BRIEF_LEVEL;
    var task =
        new FrameRun.Task(
            view, jobs, owners, () -> visit.deadline.leftNanos(nowNanos()) > 0, brief);
    return FrameRun.begin(task, glossary, room, desk.queue)
        .thenApply(
            run -> {
              if (run == null) {
                desk.count(SearchWork.DROPPED_FRAME);
                return null;
              }
              int searches = run.searches();
              desk.count(new SearchWork(searches, covers ? searches : 0, run.cpuNanos(), 0));
              visit.times.searched(run.longestCpuNanos());
              SEARCHES.inc(searches);
              FRAMES.inc();
              return visit.known.complete(run.answers(), searches);
            });
  }

  private static int owners(List<Share> shares) {
    var owners = new IntHashSet();
    for (Share share : shares) {
      owners.add(share.owner());
    }
    return owners.size();
  }

  private Reply replyWith(Answered answered, AskShares ask, ClusterMap asOf, FrameTimes times) {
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
        CriticalPath.onServer(times),
        Math.max(0, answered.dueNanos() - nowNanos()));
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
