package io.evenkeel.fanout;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one frame's plans on a snapshot. A long frame is cut into pieces for the threads that are
 * idle, and the frame's own thread takes any piece that no other has begun.
 */
final class FrameRun implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRun.class);

  /** A thread takes as long to warm its caches as to run about 15 plans. */
  static final int LEAST_PLANS_IN_PIECE = 200;

  private final ShareIndex.Snapshot snapshot;
  private final Glossary glossary;
  private final AnswerRoom room;
  private final FrameQueue queue;
  private final List<Piece> pieces = new ArrayList<>(1);

  FrameRun(ShareIndex.Snapshot snapshot, Glossary glossary, AnswerRoom room, FrameQueue queue) {
    this.snapshot = snapshot;
    this.glossary = glossary;
    this.room = room;
    this.queue = queue;
  }

  /**
   * Answers some jobs over the shares of that many owners. Returns null as soon as the answers are
   * not wanted. However it ends, no thread reads the snapshot afterwards. Call it once.
   */
  @Nullable PackedAnswers answer(byte[] packedJobs, int owners, BooleanSupplier wanted) {
    long[] jobs = PackedJob.list(packedJobs);
    int count = Math.clamp(jobs.length / LEAST_PLANS_IN_PIECE, 1, 1 + queue.idleThreads());
    for (int i = 0; i < count; i++) {
      long[] some =
          Arrays.copyOfRange(jobs, i * jobs.length / count, (i + 1) * jobs.length / count);
      pieces.add(new Piece(new PlanReader(packedJobs, some, snapshot::expect), owners, wanted));
    }
    try {
      pieces.subList(1, pieces.size()).forEach(queue::help);
    } finally {
      pieces.forEach(Piece::run);
      pieces.forEach(piece -> piece.answers.exceptionally(_ -> null).join());
    }
    return pieces.size() == 1 ? pieces.getFirst().answers.join() : joined();
  }

  private @Nullable PackedAnswers joined() {
    var all = new ByteArrayOutputStream();
    for (Piece piece : pieces) {
      PackedAnswers answers = piece.answers.join();
      if (answers == null) {
        return null;
      }
      all.writeBytes(answers.bytes());
    }
    return new PackedAnswers(all.toByteArray(), glossary);
  }

  int searches() {
    return pieces.stream().mapToInt(piece -> piece.searches).sum();
  }

  long cpuNanos() {
    return pieces.stream().mapToLong(piece -> piece.cpuNanos).sum();
  }

  /** Gives the answers' room back. */
  @Override
  public void close() {
    pieces.forEach(piece -> piece.writer.close());
  }

  private final class Piece implements Runnable {
    private final PlanReader plans;
    private final int owners;
    private final BooleanSupplier wanted;
    private final AnswerWriter writer = new AnswerWriter(glossary, room);
    private final AtomicBoolean begun = new AtomicBoolean();
    private final CompletableFuture<@Nullable PackedAnswers> answers = new CompletableFuture<>();
    private int searches;
    private long cpuNanos;

    Piece(PlanReader plans, int owners, BooleanSupplier wanted) {
      this.plans = plans;
      this.owners = owners;
      this.wanted = wanted;
    }

    @Override
    public void run() {
      if (!begun.getAndSet(true)) {
        var _ = answers.completeAsync(this::answer, Runnable::run);
      }
    }

    private @Nullable PackedAnswers answer() {
      long startCpuNanos = Platform.threadCpuNanos();
      try (plans) {
        for (; plans.hasNext(); searches++) {
          if (!wanted.getAsBoolean()) {
            return null;
          }
          answerNext();
        }
      }
      cpuNanos = Platform.threadCpuNanos() - startCpuNanos;
      return plans.inOrderOfJobs(writer.finish());
    }

    private void answerNext() {
      try {
        search(plans.next(), owners, writer);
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
      snapshot.search(plan, writer);
      writer.end();
    } catch (ApiException failure) {
      if (!plan.equals(asked)) {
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
