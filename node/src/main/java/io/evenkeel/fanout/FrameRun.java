package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one frame's plans on a snapshot, in order of their likeness. Each thread that joins takes a
 * <em>piece</em> of a few plans at a time, and the last to leave puts the answers together.
 * Thread-safe.
 */
final class FrameRun {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRun.class);

  /** Slow plans go in smaller pieces, so that the threads end together. */
  private static final double PIECE_NANOS = 1_000_000;

  /** A frame's first plans meet cold caches, so the lane's usual time counts as so many more. */
  private static final int USUAL_PLANS = 64;

  /**
   * What a run is to search, for as long as its answers are {@code wanted}.
   *
   * @param brief whether a plan that proves costly fails with {@link SearchBudget#NOT_BRIEF}
   */
  record Task(
      ShareIndex.Snapshot snapshot,
      byte[] packedJobs,
      int owners,
      BooleanSupplier wanted,
      boolean brief) {}

  /**
   * @param cpuNanos that of all the threads
   * @param longestCpuNanos that of the one which did most
   */
  record Result(PackedAnswers answers, int searches, long cpuNanos, long longestCpuNanos) {}

  private final Task task;
  private final Glossary glossary;
  private final AnswerRoom room;
  private final FrameQueue queue;
  private final double usualNanos;

  /** In the order of running, each job's likeness above its offset. */
  private final long[] jobs;

  private final List<Part> parts = new ArrayList<>(1);
  private final CompletableFuture<@Nullable Result> result = new CompletableFuture<>();
  private int taken;
  private int working;
  private double planNanos;
  private boolean dropped;
  private @Nullable Throwable failure;

  private FrameRun(Task task, Glossary glossary, AnswerRoom room, FrameQueue queue) {
    this.task = task;
    this.glossary = glossary;
    this.room = room;
    this.queue = queue;
    usualNanos = queue.usualPlanNanos();
    planNanos = usualNanos;
    jobs = PackedJob.list(task.packedJobs);
    Arrays.sort(jobs);
  }

  /**
   * Call it on one of the queue's threads. It gives null as soon as the answers are not wanted.
   * However it ends, no thread reads the snapshot afterwards.
   */
  static CompletableFuture<@Nullable Result> begin(
      Task task, Glossary glossary, AnswerRoom room, FrameQueue queue) {
    var run = new FrameRun(task, glossary, room, queue);
    queue.begin(run);
    return run.result;
  }

  synchronized boolean isAllTaken() {
    return taken == jobs.length && !parts.isEmpty();
  }

  /** Adds a thread if it is the first, or if each would then have that much work. */
  synchronized @Nullable Part join(long leastNanos) {
    if (!parts.isEmpty() && (jobs.length - taken) * planNanos / (working + 1) < leastNanos) {
      return null;
    }
    parts.add(new Part());
    working++;
    return parts.getLast();
  }

  /** Gives a part the next piece, which is empty if there is none, and calls help for the rest. */
  private long[] take(Part part) {
    long[] piece;
    int left;
    int threads;
    double nanos = (USUAL_PLANS * usualNanos + part.cpuNanos) / (USUAL_PLANS + part.ran.size());
    int size = Math.clamp((long) (PIECE_NANOS / Math.max(1, nanos)), 1, PlanReader.AT_A_TIME);
    synchronized (this) {
      planNanos = nanos;
      piece = Arrays.copyOfRange(jobs, taken, Math.min(jobs.length, taken + size));
      taken += piece.length;
      left = jobs.length - taken;
      threads = working;
    }
    if (left > 0) {
      queue.callHelp(threads, Math.ceilDiv(left, size), (left + piece.length) * nanos);
    }
    return piece;
  }

  /** Ends the run early: with that failure, or else with no answers. */
  private synchronized void stop(@Nullable Throwable why) {
    taken = jobs.length;
    dropped = true;
    failure = failure == null ? why : failure;
  }

  private void leave() {
    synchronized (this) {
      if (--working > 0) {
        return;
      }
    }
    queue.runEnded();
    if (failure != null) {
      giveRoomBack();
      result.completeExceptionally(failure);
    } else {
      var _ = result.completeAsync(this::joined, Runnable::run);
    }
  }

  private void giveRoomBack() {
    parts.forEach(part -> part.writer.close());
  }

  private @Nullable Result joined() {
    try {
      if (dropped) {
        return null;
      }
      long cpuNanos = 0;
      long longestNanos = 0;
      for (Part part : parts) {
        cpuNanos += part.cpuNanos;
        longestNanos = Math.max(longestNanos, part.cpuNanos);
      }
      queue.notePlans(jobs.length, cpuNanos);
      return new Result(inOrderOfJobs(), jobs.length, cpuNanos, longestNanos);
    } finally {
      giveRoomBack();
    }
  }

  private PackedAnswers inOrderOfJobs() {
    // Each job's offset in the frame, above the answer's number among those of all parts.
    long[] order = new long[jobs.length];
    var answers = new ByteBuffer[jobs.length];
    int number = 0;
    int bytes = 0;
    for (Part part : parts) {
      PackedAnswers its = part.writer.finish();
      int[] offsets = its.offsets(part.ran.size());
      for (int i = 0; i < part.ran.size(); i++, number++) {
        order[number] = (long) part.ran.get(i) << Integer.SIZE | number;
        answers[number] = ByteBuffer.wrap(its.bytes(), offsets[i], offsets[i + 1] - offsets[i]);
      }
      bytes += its.bytes().length;
    }
    Arrays.sort(order);
    var all = ByteBuffer.allocate(bytes);
    for (long each : order) {
      all.put(answers[(int) each]);
    }
    return new PackedAnswers(all.array(), glossary);
  }

  /** What one thread does of the run. */
  final class Part {
    private final AnswerWriter writer = new AnswerWriter(glossary, room);

    /** The offsets of the jobs that it has answered. */
    private final IntArrayList ran = new IntArrayList();

    private long cpuNanos;

    /** Answers a piece. If there is none it leaves the run, and returns false. */
    boolean step() {
      try {
        long[] piece = take(this);
        if (piece.length > 0) {
          answer(piece);
          return true;
        }
      } catch (RuntimeException | Error fault) {
        stop(fault);
      }
      leave();
      return false;
    }

    private void answer(long[] piece) {
      long startCpuNanos = Platform.threadCpuNanos();
      SearchBudget budget = Kernel.budget();
      budget.holdTo(task.wanted, task.brief);
      try (var plans = new PlanReader(task.packedJobs, piece, task.snapshot::expect)) {
        for (long job : piece) {
          if (!task.wanted.getAsBoolean()) {
            stop(null);
            return;
          }
          answerNext(plans);
          ran.add((int) job);
        }
      } finally {
        budget.holdTo(null, false);
      }
      cpuNanos += Platform.threadCpuNanos() - startCpuNanos;
    }

    private void answerNext(PlanReader plans) {
      try {
        search(plans.next(), task.owners, writer);
      } catch (ApiException noRoom) {
        writer.begin(Plan.of(Node.NONE, 0));
        writer.fail(noRoom);
      }
    }
  }

  /** Where several owners' buckets take one answer past a limit, it is cut as one owner's is. */
  private void search(Plan asked, int owners, AnswerWriter writer) {
    Plan plan = owners == 1 ? asked : asked.forOwners(owners);
    writer.begin(plan);
    try {
      task.snapshot.search(plan, writer);
      writer.end();
    } catch (ApiException failure) {
      if (!task.wanted.getAsBoolean()) {
        stop(null);
      } else if (!plan.equals(asked) && !failure.type().equals(SearchBudget.NOT_BRIEF)) {
        search(asked, 1, writer);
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
}
