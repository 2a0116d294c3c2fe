package io.evenkeel.replication.log;

import static io.evenkeel.replication.Timing.MILLI;
import static io.evenkeel.replication.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReplicationParts.Limits;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.RequestId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivePartsTest {
  private static final Part SINGLE = deletes(1, false);
  private static final Part BULK = deletes(100, true);

  private ActiveParts workload = new ActiveParts(Limits.DEFAULT.activeBulkBytes(), 0);

  @Test
  void aLeaderThatFallsBehindBeginsLessUntilItHasCaughtUp() {
    List<ActiveParts.Job> jobs = fill(SINGLE);
    assertThat(jobs).hasSize(128);

    jobs.subList(0, 100).forEach(job -> job.acknowledged(300 * MILLI));
    assertThat(workload.obstacle(SINGLE, 300 * MILLI)).isEqualTo(Obstacle.BUSY);
    jobs.forEach(ActiveParts.Job::end);
    assertThat(fill(SINGLE)).hasSize(128);
  }

  @Test
  void bulksCrowdOutNoSmallRequest() {
    assertThat(fill(BULK)).hasSizeLessThan(10);
    assertThat(workload.obstacle(SINGLE, SECOND)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"2, 896, 6", "6, 1408, 21", "6, 512, 6", "32, 4736, 41"})
  void aLargerServerBeginsMoreBulksIfItsHeapAllows(int cores, long heapMebibytes, int bulks) {
    workload = new ActiveParts(Limits.of(cores, heapMebibytes << 20).activeBulkBytes(), 0);

    assertThat(fill(BULK)).hasSize(bulks);
  }

  /** Routers give up on a busy leader quickly, but outwait a failover. */
  @Test
  void aGroupThatAcknowledgesNothingIsNotCalledBusy() {
    fill(SINGLE).getFirst().acknowledged(0);

    assertThat(workload.obstacle(SINGLE, SECOND)).isEqualTo(Obstacle.OVERLOADED);
  }

  private List<ActiveParts.Job> fill(Part part) {
    var jobs = new ArrayList<ActiveParts.Job>();
    while (jobs.size() < 1_000 && workload.obstacle(part, 0) == null) {
      jobs.add(workload.begin(part, 0));
    }
    return jobs;
  }

  private static Part deletes(int writes, boolean bulk) {
    var ops = Collections.nCopies(writes, WriteOp.delete(1, 1, "a", Condition.NONE));
    var request = new RequestId(1, 1);
    return new Part(
        request,
        0,
        0,
        1,
        new long[writes],
        ops,
        List.of(),
        null,
        bulk,
        Stage.FRESH,
        request,
        null,
        null,
        null);
  }
}
