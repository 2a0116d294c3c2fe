package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.wire.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes a frame's plans several at a time. A search pushes the decoder out of the processor's
 * caches, so decoding one plan between two searches is several times slower than in a loop.
 */
final class PlanReader {
  /** Few enough that what was fetched for the last is still in the cache when its turn comes. */
  private static final int AT_A_TIME = 8;

  private final byte[] frame;
  private final ByteReader jobs;
  private final int end;
  private final Plan[] decoded = new Plan[AT_A_TIME];
  private final Consumer<List<Plan>> coming;
  private int count;
  private int taken;

  /**
   * Reads the jobs between two offsets. {@code coming} hears of each few plans before the first of
   * them is given out.
   */
  PlanReader(byte[] packedJobs, int from, int to, Consumer<List<Plan>> coming) {
    this.coming = coming;
    frame = packedJobs;
    jobs = new ByteReader(packedJobs);
    jobs.seek(from);
    end = to;
  }

  boolean hasNext() {
    return taken < count || jobs.position() < end;
  }

  Plan next() {
    if (taken == count) {
      taken = 0;
      for (count = 0; count < AT_A_TIME && jobs.position() < end; count++) {
        decoded[count] = PackedJob.readPlan(frame, jobs);
      }
      coming.accept(Arrays.asList(Arrays.copyOf(decoded, count)));
    }
    return decoded[taken++];
  }
}
