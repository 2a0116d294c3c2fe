package io.evenkeel.fanout;

import io.evenkeel.wire.Codec;
import java.util.List;

/**
 * Plans that travel together. They are encoded once, however many servers they go to.
 *
 * @param costly whether they run apart from the cheap ones, see {@link PlanCost}
 */
record Frame(long mapVersion, boolean costly, byte[] encodedJobs) {
  private record Jobs(List<Job> jobs) {}

  private static final Codec<Jobs> CODEC = Codec.of(Jobs.class);

  static Frame of(long mapVersion, boolean costly, List<Job> jobs) {
    return new Frame(mapVersion, costly, CODEC.encode(new Jobs(jobs)));
  }

  List<Job> decodeJobs() {
    return CODEC.decode(encodedJobs).jobs;
  }
}
