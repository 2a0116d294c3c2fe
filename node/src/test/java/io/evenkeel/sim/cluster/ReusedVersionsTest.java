package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A cluster that goes back to a cold backup gives out the same terms and sequence numbers again.
 */
class ReusedVersionsTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private final Outages run = new Outages(1, 3, 1, 1).settle();
  private final SimCluster cluster = run.cluster;
  private final RouterProcess writer = cluster.routers.getFirst();
  private final RouterProcess reader = cluster.routers.getLast();

  @Test
  void aRouterThatRanThroughoutShowsNoHitOfTheLostHistory() {
    List<MemoryDisk> disks = run.backUp();
    List<MemoryDisk> sameDisks = run.backUp();
    List<byte[]> mapLogs =
        IntStream.range(0, 3).mapToObj(i -> cluster.coordinators.disk(i).read()).toList();
    restartOn(disks, mapLogs);
    Wanted lost = write("bad");
    assertThat(hit(lost)).isEqualTo("bad");

    restartOn(sameDisks, mapLogs);

    assertThat(write("good")).as("the name of the new version").isEqualTo(lost);
    assertThat(hit(lost)).isEqualTo("good");
  }

  private void restartOn(List<MemoryDisk> disks, List<byte[]> mapLogs) {
    writer.kill();
    cluster.servers.forEach(ServerProcess::kill);
    for (int i = 0; i < mapLogs.size(); i++) {
      cluster.coordinators.kill(i);
      cluster.coordinators.disk(i).replace(mapLogs.get(i));
    }
    IntStream.range(0, mapLogs.size()).forEach(cluster.coordinators::start);
    writer.startIfDown();
    run.restartOn(disks);
  }

  private Wanted write(String text) {
    var op =
        new WriteOp(
            WriteOp.Kind.INDEX,
            run.ledger.indexId,
            1,
            "job",
            text.getBytes(UTF_8),
            new long[0],
            new byte[0],
            Condition.NONE,
            false,
            null);
    var written =
        (WriteResult.Written) await(writer.documents.write(List.of(op), Permit.ALWAYS)).getFirst();
    return new Wanted("job", written.term(), written.seqNo());
  }

  private String hit(Wanted version) {
    List<ReadResult> found =
        await(
            reader.documents.fetch(
                run.ledger.indexId, List.of(version), Excerpt.WHOLE, LONG, LONG, null));
    return new String(((ReadResult.Found) found.getFirst()).listing().source(), UTF_8);
  }

  private <T> T await(CompletableFuture<T> reply) {
    cluster.await(reply::isDone, LONG, () -> "no reply");
    return reply.join();
  }
}
