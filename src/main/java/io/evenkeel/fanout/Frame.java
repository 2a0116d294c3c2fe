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
 * @param packedJobs one {@link PackedJob} after another
 */
record Frame(
    Address sender,
    long mapVersion,
    long indexId,
    boolean costly,
    long waitNanos,
    byte[] packedJobs) {
  List<PackedJob> jobs() {
    List<PackedJob> jobs = new ArrayList<>();
    for (var in = new ByteReader(packedJobs); in.remaining() > 0; ) {
      jobs.add(PackedJob.read(packedJobs, in));
    }
    return jobs;
  }
}
