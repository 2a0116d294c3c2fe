package io.evenkeel.fanout;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Jobs that travel together.
 *
 * @param sender who has that version, for a server that lacks it
 * @param costly whether they run apart from the cheap ones, see {@link Lane}
 * @param waitNanos for how long after its arrival somebody may still be waiting for the answers
 * @param searches how many searches the jobs stand for, since equal ones travel once
 * @param demand the sender's, or that of the routers that it relays for
 * @param packedJobs one {@link PackedJob} after another
 */
record Frame(
    Address sender,
    long mapVersion,
    long indexId,
    boolean costly,
    long waitNanos,
    int searches,
    Demand demand,
    byte[] packedJobs) {
  /** The same frame for a cover or a later request, which states no demand. */
  Frame askedAgain(long leftNanos) {
    return new Frame(
        sender, mapVersion, indexId, costly, leftNanos, searches, Demand.NONE, packedJobs);
  }

  List<PackedJob> jobs() {
    List<PackedJob> jobs = new ArrayList<>();
    for (var in = new ByteReader(packedJobs); in.remaining() > 0; ) {
      jobs.add(PackedJob.read(packedJobs, in));
    }
    return jobs;
  }
}
