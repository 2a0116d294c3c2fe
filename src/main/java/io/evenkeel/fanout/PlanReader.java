package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes a frame's plans several at a time, in order of their likeness. A search pushes the
 * decoder out of the processor's caches, so decoding one plan between two searches is several times
 * slower than in a loop.
 */
final class PlanReader {
  /** Few enough that what was fetched for the last is still in the cache when its turn comes. */
  private static final int AT_A_TIME = 8;

  private final byte[] frame;
  private final ByteReader in;

  /** As {@link PackedJob#list} gives them. */
  private final long[] jobs;

  /** In the order of running, each job's likeness above its index. */
  private final long[] order;

  private final Plan[] decoded = new Plan[AT_A_TIME];
  private final Consumer<List<Plan>> coming;

  private int taken;

  /**
   * Reads some jobs of a frame. {@code coming} hears of each few plans before the first of them is
   * given out.
   */
  PlanReader(byte[] frame, long[] jobs, Consumer<List<Plan>> coming) {
    this.frame = frame;
    this.jobs = jobs;
    this.coming = coming;
    in = new ByteReader(frame);
    order = new long[jobs.length];
    Arrays.setAll(order, index -> (jobs[index] & -1L << Integer.SIZE) | index);
    Arrays.sort(order);
  }

  boolean hasNext() {
    return taken < order.length;
  }

  Plan next() {
    if (taken % AT_A_TIME == 0) {
      int count = Math.min(AT_A_TIME, order.length - taken);
      for (int i = 0; i < count; i++) {
        in.seek((int) jobs[(int) order[taken + i]]);
        decoded[i] = PackedJob.readPlan(frame, in);
      }
      coming.accept(Arrays.asList(Arrays.copyOf(decoded, count)));
    }
    return decoded[taken++ % AT_A_TIME];
  }

  /** Puts the answers to all its plans in the order of their jobs. */
  PackedAnswers inOrderOfJobs(PackedAnswers asRun) {
    int[] offsets = asRun.offsets(order.length);
    int[] turns = new int[order.length];
    for (int turn = 0; turn < order.length; turn++) {
      turns[(int) order[turn]] = turn;
    }
    var answers = ByteBuffer.allocate(asRun.bytes().length);
    for (int turn : turns) {
      answers.put(asRun.bytes(), offsets[turn], offsets[turn + 1] - offsets[turn]);
    }
    return new PackedAnswers(answers.array(), asRun.glossary());
  }
}
