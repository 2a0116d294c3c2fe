package io.evenkeel.fanout;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.fanout.FanOutTimes.Stage;
import io.evenkeel.fanout.JobQueue.Merged;
import io.evenkeel.index.Share;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.HedgePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One frame on its way: what its requests are measured against, its deadline, and the merge. */
final class Gather {
  /** When this many requests mostly go unanswered, the cause is overload and not a failure. */
  private static final int MANY_REQUESTS = 8;

  /** A frame that takes a server longer than this counts as several. */
  private static final double USUAL_WORK_SECONDS = 0.01;

  private static final int FRAMES_AVERAGED = 8;

  /** So much of a reply takes no room for each job. The limit on waiting searches bounds that. */
  private static final int FREE_BYTES_PER_JOB = 1024;

  final Peers peers;
  final Frame frame;
  final ScopeCutter.Cut cut;
  final Hold hold;
  final Lagging lagging;
  final Set<Address> avoided;

  /** For some of the shares, whom to ask before the owner. */
  final Map<Share, Integer> standIns;

  final List<Exchange> sent = new ArrayList<>();

  /** So many more requests must end before it can be complete. Any thread may count. */
  final AtomicInteger leastToCome = new AtomicInteger();

  /** What one server's work on this frame counts for in the budget for asking twice. */
  final double weight;

  private final JobQueue.Batch batch;
  private final Pace.Flight flight;
  private final Runnable whenRoom;
  private final Attempt root;
  private final List<RangeAsk> ranges;
  private final long startNanos;
  final long leftAtNanos;

  /** Who has refused or failed each share, since it last had no candidate left. */
  private final Map<Share, Set<Address>> failures = new HashMap<>();

  int slowest = -1;
  @Nullable Address lastPeer;
  CriticalPath path = CriticalPath.NONE;
  boolean outdated;

  /** Whether some node had no room for it. It then gets a 429 rather than a partial answer. */
  boolean metFullQueue;

  boolean done;
  private boolean drill;
  private long heldBytes;
  private int firstRequests;
  private int firstAnswers;
  private long medianNanos = HedgePolicy.NO_USUAL;
  private long medianTravelNanos;

  /** {@code whenRoom} runs once the frame no longer holds the next ones back. */
  Gather(
      Peers peers,
      Lane lane,
      JobQueue.Batch batch,
      ScopeCutter.Cut cut,
      Pace.Flight flight,
      Runnable whenRoom) {
    this.peers = peers;
    this.batch = batch;
    this.cut = cut;
    this.flight = flight;
    this.whenRoom = whenRoom;
    boolean relayed = cut.tiers() > 0 || batch.isRelayed();
    frame =
        new Frame(
            peers.calls.self(),
            0,
            batch.asOf.version(),
            batch.kind.indexId(),
            lane == Lane.COSTLY,
            batch.waitNanos(),
            batch.searches,
            batch.isRelayed()
                ? peers.credit.relayed.total()
                : peers.credit.demand(peers.loop.nowNanos()),
            batch.capacityOr(peers.credit.load().capacity()),
            flight.tick,
            relayed ? Jobs.compressed(batch.packedJobs()) : Jobs.plain(batch.packedJobs()),
            relayed ? batch.jobIds(peers::newNumber) : new long[0],
            batch.repeat);
    startNanos = peers.watched.nowNanos();
    leftAtNanos = peers.loop.nowNanos();
    weight = weightOf(batch.searches / peers.credit.load().capacity(), lane);
    lagging = new Lagging(peers, frame);
    hold = batch.kind.scope().hold();
    boolean free = hold.isNone() && cut.tiers() == 0;
    avoided = free ? peers.stoppedAmong(cut.owners()) : Set.of();
    standIns = free ? new Forecast(this, true).standIns(avoided) : new HashMap<>();
    standIns.putAll(cut.standIns());
    root = new Attempt(this, null);
    ranges = cut.ranges().stream().map(range -> new RangeAsk(this, range)).toList();
  }

  /**
   * The capacity is that for earlier searches, which may have been far slower. So no frame counts
   * for more than the lane's queue, or one hedge could run up a debt of hours.
   */
  private static double weightOf(double workSeconds, Lane lane) {
    double most = lane.queue().toNanos() / 1e9;
    return Math.clamp(workSeconds, USUAL_WORK_SECONDS, most) / USUAL_WORK_SECONDS;
  }

  /** In a {@code drill}, each range is asked of a spare too. */
  void start(boolean drill) {
    peers.loop.requireInLoop();
    this.drill = drill;
    peers.times.took(Stage.WAIT, leftAtNanos - batch.arrivedNanos());
    peers.times.count(Event.FRAMES, 1);
    peers.times.count(Event.SEARCHES, batch.searches);
    peers.frames++;
    for (int owner : cut.resting()) {
      peers.get(owner).covered++;
      peers.times.count(Event.RESTED, 1);
    }
    root.await(ranges.size());
    ranges.forEach(RangeAsk::start);
    firstRequests = ranges.size() + root.start(cut.shares());
    peers.budget.earn(ranges.isEmpty() ? weight * cut.owners().size() : ranges.size());
  }

  boolean drillsSpares() {
    return drill && !frame.costly() && stride() < Stride.LONGEST && !peers.areSaturated();
  }

  /** Whether the frame's first requests are being sent. */
  boolean isStarting() {
    return firstRequests == 0;
  }

  /** What a relay leaves out is asked for directly, since the fault may be in the relay's links. */
  void rangeSettled(List<Share> leftOut) {
    peers.loop.requireInLoop();
    root.settled(leftOut);
  }

  long leftNanos() {
    return leftAtNanos + batch.waitNanos() - peers.loop.nowNanos();
  }

  /** Call it every few milliseconds. */
  void check() {
    peers.loop.requireInLoop();
    if (!done && leftNanos() <= 0) {
      finish();
    } else if (!done && batch.isCancelled()) {
      // Spares have answered. A relay that has fallen behind would only fall further.
      peers.lag.add(peers.loop.nowNanos() - leftAtNanos);
      sent.forEach(Exchange::dropReply);
      sent.clear();
      refuse(ApiException.overloaded("nobody waits for this frame"));
    } else if (!done && ageNanos() >= peers.checkNanos()) {
      ranges.forEach(RangeAsk::check);
      root.check();
    }
  }

  long ageNanos() {
    return peers.watched.nowNanos() - startNanos;
  }

  /**
   * One request among few can be most of the frame, and a frame that a later one has passed is in
   * no queue.
   */
  boolean isInNoQueue() {
    return firstRequests < MANY_REQUESTS || flight.isOvertaken();
  }

  int stride() {
    return Math.max(frame.tick().stride(), peers.stride());
  }

  boolean isOvertaken() {
    return flight.isOvertaken();
  }

  /** How long its median request took, or {@link HedgePolicy#NO_USUAL} if most are unanswered. */
  long medianNanos() {
    return medianNanos;
  }

  /** Notes an answer, whether or not it will count. */
  void answered(Exchange exchange, long tookNanos) {
    peers.loop.requireInLoop();
    if (++firstAnswers == Math.ceilDiv(firstRequests, 2)) {
      medianTravelNanos = exchange.travelNanos;
      peers.usualNanos += (tookNanos - peers.usualNanos) / FRAMES_AVERAGED;
      long travelNanos = Math.min(tookNanos, medianTravelNanos);
      peers.travelNanos += (travelNanos - peers.travelNanos) / FRAMES_AVERAGED;
      long countedNanos =
          Stride.countedNanos(
              travelNanos,
              tookNanos - travelNanos,
              peers.credit.load().threads(),
              frame.searches(),
              peers.perSecond());
      peers.usualCounted.add(countedNanos);
      reachMedian(tookNanos);
    }
    if (firstAnswers == Math.ceilDiv(9 * firstRequests, 10) && !done) {
      peers.times.took(Stage.MOST, peers.loop.nowNanos() - leftAtNanos);
    }
  }

  /** Whether it is only for the servers that its searches have named. */
  boolean namesServers() {
    return batch.kind.scope().only() != null;
  }

  private void reachMedian(long nanos) {
    if (medianNanos < 0) {
      medianNanos = nanos;
      peers.times.took(Stage.MEDIAN, peers.loop.nowNanos() - leftAtNanos);
      flight.mostAnswered();
      peers.credit.answered(frame.demand());
      peers.loop.execute(whenRoom);
    }
  }

  void failed(Address server, List<Share> shares, boolean forOutdatedMap) {
    peers.loop.requireInLoop();
    outdated |= forOutdatedMap;
    shares.forEach(share -> failures.computeIfAbsent(share, _ -> new HashSet<>()).add(server));
  }

  boolean hasFailed(Address server, Share share) {
    return !failures.isEmpty() && failures.getOrDefault(share, Set.of()).contains(server);
  }

  void forgiveFailures(Share share) {
    peers.loop.requireInLoop();
    failures.remove(share);
  }

  /** Makes room for a reply until the merge. If there is none, every job of the frame fails. */
  boolean hold(Protocol.Reply reply) {
    peers.loop.requireInLoop();
    long bytes =
        Math.max(0, reply.answers().length - (long) FREE_BYTES_PER_JOB * batch.size())
            + reply.glossary().excessBytes();
    if (bytes == 0 || peers.room.tryTake(bytes)) {
      heldBytes += bytes;
      return true;
    }
    refuse(
        batch.size() == 1 && heldBytes + bytes > peers.room.mostBytes()
            ? AnswerRoom.tooLarge("a search's answer from all servers", peers.room.mostBytes())
            : peers.room.full());
    return false;
  }

  /** Fails every job of the frame, unless it has ended. */
  void refuse(ApiException refusal) {
    peers.loop.requireInLoop();
    if (done) {
      return;
    }
    end();
    var writer = new AnswerWriter(new Glossary());
    for (int job = 0; job < batch.size(); job++) {
      writer.fail(refusal);
    }
    answer(writer.finish(), List.of(), new Coverage(List.of(), false, 0, slowest));
  }

  private void end() {
    done = true;
    if (leftNanos() > 0) {
      sent.forEach(Exchange::cancel);
    }
    peers.room.giveBack(heldBytes);
    heldBytes = 0;
    reachMedian(ageNanos());
  }

  /** From the arrival of its first job. */
  CriticalPath wholePath() {
    return path.afterBatching(leftAtNanos - batch.arrivedNanos());
  }

  /** Merges what counts so far, and names the owners of the rest. */
  void finish() {
    peers.loop.requireInLoop();
    long endedNanos = peers.loop.nowNanos();
    peers.times.took(Stage.LAST, endedNanos - leftAtNanos);
    List<Exchange> counted = new ArrayList<>();
    List<Share> leftOut = new ArrayList<>();
    ranges.forEach(range -> range.collect(counted, leftOut));
    root.collect(counted, leftOut);
    long earlyNanos = 0;
    for (Exchange each : counted) {
      earlyNanos = Math.max(earlyNanos, each.dueNanos - endedNanos);
    }
    path = path.afterWaitingForEdits(earlyNanos);
    peers.times.ended(wholePath());
    if (metFullQueue && !outdated && !leftOut.isEmpty()) {
      refuse(FrameQueue.full());
      return;
    }
    // A relay's asker tries for itself, and an outdated search starts again.
    if (!batch.isRelayed() && !outdated && leftNanos() > 0 && lagging.explainsAny(leftOut)) {
      refuse(Lagging.refusal());
      return;
    }
    end();
    var missing = new TreeSet<Integer>();
    leftOut.forEach(share -> missing.add(share.owner()));
    List<AnswerMerger.Input> inputs = new ArrayList<>(counted.size());
    long redefinedBy = 0;
    for (Exchange each : counted) {
      inputs.add(each.answers());
      redefinedBy = Math.max(redefinedBy, each.coverage().redefinedBy());
      if (missing.isEmpty() && !each.coverage().missing().isEmpty()) {
        peers.detector.blame(each.to);
      }
    }
    PackedAnswers merged = peers.glossaries.merger.merge(inputs, batch.mostHits());
    var coverage = new Coverage(List.copyOf(missing), outdated, redefinedBy, slowest);
    long leftNanos = endedNanos + earlyNanos - peers.loop.nowNanos();
    if (leftNanos > 0) {
      peers.loop.schedule(Duration.ofNanos(leftNanos), () -> answer(merged, leftOut, coverage));
    } else {
      answer(merged, leftOut, coverage);
    }
    long mergeNanos = peers.loop.nowNanos() - endedNanos;
    peers.times.took(Stage.MERGE, mergeNanos);
    // Covers make a merge longer on any machine.
    double regular = Math.min(1, (double) cut.owners().size() / Math.max(1, inputs.size()));
    peers.lag.add(medianTravelNanos + (long) (regular * mergeNanos));
  }

  private void answer(PackedAnswers merged, List<Share> leftOut, Coverage coverage) {
    sent.forEach(Exchange::dropReply);
    batch.answer(
        new Merged(
            merged,
            merged.offsets(batch.size()),
            cut.owners().size(),
            leftOut,
            coverage,
            leftAtNanos,
            path));
  }
}
