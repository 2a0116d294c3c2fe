package io.evenkeel.fanout;

import io.evenkeel.fanout.JobQueue.Merged;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the cheap or the costly jobs of a router or a relay, over many owners. Each frame is made
 * of whatever has gathered since the last, so an idle cluster adds no delay and a busy one sends
 * few, large frames. Any thread may search, and answers come on the loop.
 */
public final class FanOut {

  /** The longest that a search waits for servers that are alive. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /** A plan or an answer counts against the router's memory past this size. */
  private static final int LARGE_BYTES = 64 << 10;

  private static final int LEAST_FULL_JOBS = 16;
  private static final long NO_TICK = Long.MIN_VALUE;

  enum Role {
    ROUTER,
    ROOT,
    RELAY
  }

  private final Loop loop;
  private final Lane lane;
  private final Peers peers;
  private final ScopeCutter cuts;
  private final Topology topology;
  private final Role role;
  private final Pace pace;
  private final FanOutLog log;
  private final Outlooks outlooks;
  private final JobQueue backlog = new JobQueue();
  private final List<Gather> out = new ArrayList<>();
  private volatile int lastOwners = 1;
  private volatile int lastTiers;
  private Loop.@Nullable Timer nextSend;

  /** That of a router's own searches. */
  public FanOut(Loop loop, Calls calls, MapSource maps, Lane lane, Topology topology) {
    this(
        new Peers(loop, calls, maps, lane, new AnswerMemory(loop)),
        lane,
        topology,
        new ScopeCutter(new Ownership(), owners -> topology.belowRouter(calls.self(), owners)),
        Role.ROUTER);
  }

  FanOut(Peers peers, Lane lane, Topology topology, ScopeCutter cuts, Role role) {
    this.peers = peers;
    this.lane = lane;
    this.topology = topology;
    this.cuts = cuts;
    this.role = role;
    log = new FanOutLog(role.name().toLowerCase(Locale.ROOT), peers);
    outlooks = new Outlooks(peers);
    loop = peers.loop;
    pace = new Pace(lane, peers.timing, loop.nowNanos());
  }

  /** The servers in the scope that own a share. Call it on the loop. */
  public List<Integer> owners(ClusterMap asOf, Scope scope) {
    loop.requireInLoop();
    return cuts.of(asOf, scope).owners();
  }

  /** How many owners the last search of the whole cluster was for. */
  public int lastOwners() {
    return lastOwners;
  }

  /** This node's part of the servers' time. */
  public Credit credit() {
    return peers.credit;
  }

  /** Since it started. */
  public FanOutTimes times() {
    return peers.times;
  }

  /** Notes a search that ended with that answer, after so long, and so much of it for its hits. */
  public void searched(Answer answer, long nanos, long fetchNanos) {
    int last = answer.coverage().slowest();
    if (lane == Lane.CHEAP && last >= 0) {
      log.searches.ended(
          new SearchTimes.Search(nanos / 1000, answer.path(), fetchNanos / 1000, last));
    }
  }

  /** How each server has done for this node. */
  public List<PeerFigures> figures() {
    return peers.figures();
  }

  /**
   * Answers the job by the deadline, as of that map or a later one, and names the owners that gave
   * no answer. It fails only with the {@link ApiException} of a plan that a server could not run.
   */
  public CompletableFuture<Answer> search(
      Job job, long indexId, ClusterMap asOf, Scope scope, long deadlineNanos) {
    return search(List.of(job), indexId, asOf, scope, deadlineNanos, _ -> {})
        .thenApply(List::getFirst);
  }

  /**
   * The same for jobs that must see the same version of every listing. They travel in one frame.
   * {@code pay} hears what large plans take, and then large answers, and may refuse.
   */
  public CompletableFuture<List<Answer>> search(
      List<Job> jobs,
      long indexId,
      ClusterMap asOf,
      Scope scope,
      long deadlineNanos,
      LongConsumer pay) {
    List<PackedJob> packed = new ArrayList<>(jobs.size());
    long bytes = 0;
    for (Job job : jobs) {
      var taken = new AtomicLong(bytes);
      LongConsumer meter =
          more -> {
            if (taken.addAndGet(more) > LARGE_BYTES) {
              pay.accept(taken.get());
            }
          };
      packed.add(jobs.size() == 1 ? PackedJob.of(job, meter) : PackedJob.unshared(job, meter));
      bytes += packed.getLast().heapBytes();
      if (bytes > LARGE_BYTES) {
        PlanCodec.checkSize(bytes);
        pay.accept(bytes);
      }
    }
    var answers = new CompletableFuture<List<Answer>>();
    long askedNanos = loop.nowNanos();
    submit(
        new JobQueue.Kind(scope, indexId, 0, List.of()),
        new JobQueue.Ticket(
            packed,
            null,
            asOf,
            new Deadline(askedNanos, deadlineNanos),
            (merged, places) -> unpack(jobs, merged, places, askedNanos, pay, answers),
            () ->
                answers.complete(
                    Collections.nCopies(jobs.size(), unanswered(owners(asOf, scope))))));
    return answers;
  }

  private static void unpack(
      List<Job> jobs,
      Merged merged,
      int[] places,
      long askedNanos,
      LongConsumer pay,
      CompletableFuture<List<Answer>> answers) {
    List<Answer> all = new ArrayList<>(jobs.size());
    var paid = new AtomicLong();
    try {
      for (Job job : jobs) {
        long forEarlier = paid.get();
        all.add(
            unpack(
                job,
                merged,
                places[all.size()],
                askedNanos,
                own -> pay.accept(paid.updateAndGet(_ -> forEarlier + own))));
      }
      answers.complete(all);
    } catch (ApiException failure) {
      answers.completeExceptionally(failure);
    }
  }

  private static Answer unpack(
      Job job, Merged merged, int place, long askedNanos, LongConsumer pay) {
    PackedAnswers packed = merged.answers();
    int offset = merged.offsets()[place];
    long bytes = merged.offsets()[place + 1] - offset + packed.glossary().excessBytes();
    long packedBytes = Math.max(0, bytes - LARGE_BYTES);
    var objectBytes = new AtomicLong();
    if (packedBytes > 0) {
      pay.accept(2 * packedBytes);
    }
    Partial partial =
        packed.read(
            offset,
            job.plan(),
            more -> pay.accept(packedBytes + Math.max(packedBytes, objectBytes.addAndGet(more))));
    return new Answer(
        partial,
        packed.hasMore(offset),
        merged.owners(),
        merged.coverage(),
        merged.pathSince(askedNanos));
  }

  private static Answer unanswered(List<Integer> owners) {
    return new Answer(
        Partial.EMPTY, false, owners.size(), new Coverage(owners, false, 0, -1), CriticalPath.NONE);
  }

  long lagNanos() {
    return peers.lag.nanos();
  }

  /** That of a relay, for its askers. */
  Rota.@Nullable Outlook outlook() {
    return outlooks.newest();
  }

  /** What it tells its askers. */
  Load load() {
    return peers.credit.load().withStride(peers.stride());
  }

  long waitingBytes() {
    return backlog.bytes();
  }

  /**
   * Only the first job of a frame wakes the loop, and the one that fills it. A relay that has a
   * frame from each of its askers waits no longer.
   */
  void submit(JobQueue.Kind kind, JobQueue.Ticket ticket) {
    int before = backlog.add(kind, ticket);
    Frame relayed = ticket.relayed();
    if (relayed != null && role == Role.RELAY) {
      pace.setStride(Math.max(relayed.tick().stride(), peers.ownStride.ticks()));
    }

    if (relayed != null
        && (role == Role.RELAY || !pace.skipsTick(2))
        && !relayed.demand().equals(Demand.NONE)
        && completes(relayed.tick())) {
      loop.execute(() -> sendWhatWaits(relayed.tick().number()));
    } else if (relayed != null && relayed.isDrill()) {
      loop.execute(
          () -> {
            pace.overlapped(loop.nowNanos());
            sendSoon();
          });
    } else if (before == 0 || (before < lane.jobs && before + ticket.jobs().size() >= lane.jobs)) {
      loop.execute(this::sendSoon);
    }
  }

  private boolean completes(Tick tick) {
    return pace.completesTick(
        topology.sharedNanos(), lastTiers, tick.number(), peers.credit.relayed.count(tick));
  }

  /** A frame that is not full waits for its time, or at least for the loop's other tasks. */
  private void sendSoon() {
    while (backlog.size() >= fullJobs() && hasRoom()) {
      sendFrame(NO_TICK);
    }
    if (nextSend == null && backlog.size() > 0 && hasRoom()) {
      nextSend = scheduleSend();
    }
  }

  /**
   * In an overload, all the searches in hand could gather in one frame, and the servers would idle
   * while it went round. So a frame is then full at half of the lane's queue.
   */
  private int fullJobs() {
    double half = peers.credit.load().capacity() * lane.queue().toNanos() / 2e9;
    return lastTiers == 0 && peers.areSaturated()
        ? (int) Math.clamp(half, Math.min(LEAST_FULL_JOBS, lane.jobs), lane.jobs)
        : lane.jobs;
  }

  /** Large frames go one at a time, since connections and servers' queues would drop several. */
  private boolean hasRoom() {
    long unansweredBytes = 0;
    for (Gather gather : out) {
      unansweredBytes += gather.medianNanos() < 0 ? gather.frame.content().length() : 0;
    }
    return unansweredBytes < JobQueue.FULL_FRAME_BYTES && pace.hasRoom(loop.nowNanos(), lastTiers);
  }

  private Loop.Timer scheduleSend() {
    if (!pace.isBusy(loop.nowNanos())) {
      return sendAfter(0, NO_TICK);
    } else if (role == Role.ROUTER && lastTiers == 0) {
      return sendAfter(
          pace.untilGapEnds(loop.nowNanos(), peers.credit.load(), lastOwners), NO_TICK);
    } else if (pace.skipsTick(lastTiers)) {
      return sendAfter(pace.untilRootGapEnds(loop.nowNanos()), NO_TICK);
    }
    long sharedNanos = topology.sharedNanos();
    Tick due = pace.dueTick(sharedNanos, lastTiers);
    return sendAfter(pace.until(due, sharedNanos, lastTiers), due.number());
  }

  private Loop.Timer sendAfter(long nanos, long dueTick) {
    return loop.schedule(Duration.ofNanos(nanos), () -> sendWhatWaits(dueTick));
  }

  /** Jobs that arrive meanwhile wait for the next frame, or a scrap would follow each one. */
  private void sendWhatWaits(long dueTick) {
    if (nextSend != null) {
      nextSend.cancel();
      nextSend = null;
    }
    for (int kinds = backlog.kinds(); kinds > 0 && hasRoom(); kinds--) {
      sendFrame(dueTick);
    }
    sendSoon();
  }

  private void sendFrame(long dueTick) {
    JobQueue.Batch batch = backlog.take(fullJobs(), loop.nowNanos());
    batch.expired.forEach(ticket -> ticket.expired().run());
    if (batch.size() == 0) {
      return;
    }
    ScopeCutter.Cut cut = cuts.of(batch.asOf, batch.kind.scope());
    if (batch.kind.scope().isRange()) {
      lastTiers = cut.tiers();
      lastOwners = Math.max(1, cut.owners().size());
    }
    Tick tick = pace.tickOfFrame(dueTick, topology.sharedNanos(), lastTiers);
    boolean drill = batch.searches > 0 && pace.isDrill(tick);
    Pace.Flight flight =
        pace.sent(loop.nowNanos(), tick, Math.max(batch.size(), batch.searches), batch.waitNanos());
    List<Cover> covers =
        cut.tiers() == 1 ? peers.rota.covers(batch.asOf, cut, tick) : batch.kind.covers();
    var gather =
        new Gather(
            peers, lane, batch, cut.with(batch.kind.scope(), covers), flight, this::sendSoon);
    if (out.isEmpty()) {
      peers.watched.checkAfter(peers.checkNanos(), this::check);
    }
    out.add(gather);
    gather.start(drill);
    if (role == Role.RELAY) {
      outlooks.sent(cut, tick, loop.nowNanos() - batch.arrivedNanos());
    }
  }

  /**
   * In a sudden slowdown the replies that would tell of it are late too, so the oldest frame that
   * is out counts as well. Each root or relay on its way may double its time.
   */
  private long frameNanos() {
    long oldestNanos = 0;
    for (Gather gather : out) {
      // A lone server may just be frozen.
      if (gather.medianNanos() < 0 && !gather.isOvertaken() && gather.cut.owners().size() > 1) {
        oldestNanos = gather.ageNanos();
        break;
      }
    }
    return Math.max(
        role == Role.RELAY ? peers.usualCounted.nanos() : 0,
        Math.min(oldestNanos / (2 << lastTiers), Stride.longestUsefulNanos(peers.perSecond())));
  }

  private void check() {
    if (lane == Lane.CHEAP && pace.hasOverlapped(loop.nowNanos())) {
      peers.ownStride.need(frameNanos());
    }
    List.copyOf(out).forEach(Gather::check);
    boolean pooled = lastTiers > 0 || role != Role.ROUTER;
    peers.updateCredit(lastTiers > 0, pooled ? topology.routers() : Integer.MAX_VALUE);
    if (role != Role.RELAY) {
      pace.setStride(peers.stride());
    }
    sendSoon();
    for (Iterator<Gather> each = out.iterator(); each.hasNext(); ) {
      Gather gather = each.next();
      if (gather.done) {
        log.ended(gather);
        each.remove();
      }
    }
    if (!out.isEmpty()) {
      peers.watched.checkAfter(peers.checkNanos(), this::check);
    }
  }
}
