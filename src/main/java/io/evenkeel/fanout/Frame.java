package io.evenkeel.fanout;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Codec;
import java.util.List;

/**
 * Plans that travel together. They are encoded once, however many servers they go to.
 *
 * @param sender who has that version, for a server that lacks it
 * @param costly whether they run apart from the cheap ones, see {@link PlanCost}
 */
record Frame(Address sender, long mapVersion, boolean costly, byte[] encodedJobs) {
  private record Jobs(List<Job> jobs) {}

  private static final Codec<Jobs> CODEC = Codec.of(Jobs.class);

  static Frame of(Address sender, long mapVersion, boolean costly, List<Job> jobs) {
    return new Frame(sender, mapVersion, costly, CODEC.encode(new Jobs(jobs)));
  }

  List<Job> decodeJobs() {
    return CODEC.decode(encodedJobs).jobs;
  }
}
