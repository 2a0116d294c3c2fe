package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.wire.ByteReader;

/**
 * Decodes a frame's plans several at a time. A search pushes the decoder out of the processor's
 * caches, so decoding one plan between two searches is several times slower than in a loop.
 */
final class PlanReader {
  /** Few enough that the last plan is still in the cache when its turn comes. */
  private static final int AT_A_TIME = 32;

  private final byte[] frame;
  private final ByteReader jobs;
  private final Plan[] decoded = new Plan[AT_A_TIME];
  private int count;
  private int taken;

  PlanReader(byte[] packedJobs) {
    frame = packedJobs;
    jobs = new ByteReader(packedJobs);
  }

  boolean hasNext() {
    return taken < count || jobs.remaining() > 0;
  }

  Plan next() {
    if (taken == count) {
      taken = 0;
      for (count = 0; count < AT_A_TIME && jobs.remaining() > 0; count++) {
        decoded[count] = PackedJob.readPlan(frame, jobs);
      }
    }
    return decoded[taken++];
  }
}
