package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Answers plans over many owners, on a router or a relay.
 *
 * <p>Only a few frames are out at a time, and the next is made of whatever has gathered meanwhile.
 * So an idle cluster adds no delay and a busy one sends few, large frames. Equal plans that wait
 * together are sent once; a plan never joins a frame that has left, whose answer could be too old.
 */
public final class FanOut {
  private static final int FRESH_FRAMES = 2;
  private static final int MAX_FRAMES = 16;

  /** A frame this old stops holding the next one back. */
  private static final Duration FRESH_FOR = Duration.ofMillis(10);

  /**
   * The least time between frames while searches overlap. Most of a small frame's cost is waking
   * every server, so this saves about a third of the CPU at moderate rates.
   */
  private static final Duration BUSY_GAP = Duration.ofMillis(4);

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final Lane cheap = new Lane(false, 256);
  private final Lane costly = new Lane(true, 16);

  private record Batch(ClusterMap asOf, SequencedMap<Job, CompletableFuture<Answer>> jobs) {}

  public FanOut(Loop loop, Calls calls, MapSource maps, Tuning tuning) {
    this.loop = loop;
    dispatcher = new Dispatcher(loop, new Peers(loop, calls, maps), tuning);
  }

  /**
   * Answers the plan over the owners with ids in the range. Call it on the loop; it never fails.
   */
  public CompletableFuture<Answer> search(Job job, ClusterMap asOf, int firstOwner, int lastOwner) {
    Lane lane = PlanCost.isCostly(job.ownersPlan()) ? costly : cheap;
    return lane.add(job, asOf, new Scope(asOf.version(), firstOwner, lastOwner));
  }

  private final class Lane {
    private final boolean isCostly;
    private final int jobsPerFrame;
    private final SequencedMap<Scope, Batch> waiting = new LinkedHashMap<>();
    private final List<Object> fresh = new ArrayList<>();
    private int framesOut;
    private boolean sendIsDue;
    private long sentAtNanos;
    private int jobsLastSent;

    Lane(boolean isCostly, int jobsPerFrame) {
      this.isCostly = isCostly;
      this.jobsPerFrame = jobsPerFrame;
    }

    CompletableFuture<Answer> add(Job job, ClusterMap asOf, Scope scope) {
      Batch batch = waiting.computeIfAbsent(scope, _ -> new Batch(asOf, new LinkedHashMap<>()));
      var answer = batch.jobs.computeIfAbsent(job, _ -> new CompletableFuture<>());
      sendSoon();
      return answer;
    }

    /** Goes to the back of the loop's queue, so that plans already queued there join the frame. */
    private void sendSoon() {
      if (!sendIsDue && canSend()) {
        sendIsDue = true;
        boolean busy = framesOut > 0 || jobsLastSent > 1;
        long waitNanos = busy ? BUSY_GAP.toNanos() - (loop.nowNanos() - sentAtNanos) : 0;
        loop.schedule(
            Duration.ofNanos(Math.max(0, waitNanos)),
            () -> {
              sendIsDue = false;
              while (canSend()) {
                sendOne();
              }
            });
      }
    }

    private boolean canSend() {
      return !waiting.isEmpty() && fresh.size() < FRESH_FRAMES && framesOut < MAX_FRAMES;
    }

    private void sendOne() {
      Map.Entry<Scope, Batch> oldest = waiting.pollFirstEntry();
      Batch batch = oldest.getValue();
      List<Job> jobs = new ArrayList<>();
      List<CompletableFuture<Answer>> futures = new ArrayList<>();
      while (!batch.jobs.isEmpty() && jobs.size() < jobsPerFrame) {
        var next = batch.jobs.pollFirstEntry();
        jobs.add(next.getKey());
        futures.add(next.getValue());
      }
      if (!batch.jobs.isEmpty()) {
        waiting.putFirst(oldest.getKey(), batch);
      }
      sentAtNanos = loop.nowNanos();
      jobsLastSent = jobs.size();
      Runnable release = admit();
      dispatcher.send(
          batch.asOf,
          oldest.getKey(),
          isCostly,
          jobs,
          answers -> {
            release.run();
            for (int i = 0; i < answers.size(); i++) {
              futures.get(i).complete(answers.get(i));
            }
          });
    }

    /** Counts a frame as out, and returns what to run when it is back. */
    private Runnable admit() {
      var ticket = new Object();
      fresh.add(ticket);
      framesOut++;
      Runnable age =
          () -> {
            fresh.remove(ticket);
            sendSoon();
          };
      Loop.Timer timer = loop.schedule(FRESH_FOR, age);
      return () -> {
        timer.cancel();
        framesOut--;
        age.run();
      };
    }
  }
}
