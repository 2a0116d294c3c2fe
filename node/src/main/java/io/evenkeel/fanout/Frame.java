package io.evenkeel.fanout;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Jobs that travel together.
 *
 * @param sender who has that version, for a server that lacks it
 * @param request names this sending of it, for {@link Protocol.Cancel}
 * @param costly whether they run apart from the cheap ones, see {@link Lane}
 * @param waitNanos for how long after its arrival somebody may still be waiting for the answers
 * @param searches how many searches the jobs stand for, since equal ones travel once
 * @param demand the sender's, or that of the routers that it relays for
 * @param capacity the whole cluster's, as its first asker knows it
 * @param tick the one for which it was sent
 * @param jobIds one for each job if the frame passes a relay, and otherwise none. Every search that
 *     an id stands for began before the id was made, so any answer to it is new enough
 * @param repeat whether some of its jobs have also been sent by way of another relay
 */
record Frame(
    Address sender,
    long request,
    long mapVersion,
    long indexId,
    boolean costly,
    long waitNanos,
    int searches,
    Demand demand,
    float capacity,
    Tick tick,
    Jobs content,
    long[] jobIds,
    boolean repeat) {
  Frame asRequest(long number, long leftNanos, Demand stated) {
    return new Frame(
        sender,
        number,
        mapVersion,
        indexId,
        costly,
        leftNanos,
        searches,
        stated,
        capacity,
        tick,
        content,
        jobIds,
        repeat);
  }

  Frame asRepeat(int countedSearches) {
    return new Frame(
        sender,
        request,
        mapVersion,
        indexId,
        costly,
        waitNanos,
        countedSearches,
        demand,
        capacity,
        tick,
        content,
        jobIds,
        true);
  }

  /** Whether it only keeps a spare warm, and nobody waits for it. */
  boolean isDrill() {
    return searches == 0;
  }

  List<PackedJob> jobs() {
    List<PackedJob> jobs = new ArrayList<>();
    byte[] packedJobs = content.packed();
    for (var in = new ByteReader(packedJobs); in.remaining() > 0; ) {
      jobs.add(PackedJob.read(packedJobs, in));
    }
    return jobs;
  }
}
