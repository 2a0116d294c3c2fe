package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every server is well, and the trouble is the router's. */
class TroubledReadsTest {
  private final Outages run = new Outages(1, 4, 1, 4).settle();
  private final RouterProcess router = run.cluster.routers.getFirst();

  @BeforeEach
  void write() {
    run.writeStallMillis();
  }

  @Test
  void readsGoRoundCutLinksToAWholeGroup() {
    for (int member : run.cluster.map().group(0).members()) {
      run.world.cut(router.address, run.cluster.map().server(member).address());
    }

    for (int read = 0; read < 5; read++) {
      assertAllAreFound(read());
      run.runMillis(700L * read);
    }
  }

  @Test
  void aRoutersPauseUsesUpNoneOfAReadsTime() {
    run.world.filter((_, _, message) -> message instanceof ReadIds);
    var read = read();
    run.runMillis(1);
    run.world.filter((_, _, _) -> false);

    router.node.pause();
    run.runMillis(5_000);
    router.node.resume();

    assertAllAreFound(read);
  }

  private CompletableFuture<List<ReadResult>> read() {
    List<String> ids = run.ledger.ids.stream().map(each -> each.id).toList();
    return router.documents.read(run.ledger.indexId, ids, Duration.ofSeconds(4));
  }

  private void assertAllAreFound(CompletableFuture<List<ReadResult>> read) {
    assertThat(run.world.runUntil(read::isDone, Duration.ofMinutes(1))).isTrue();
    assertThat(read.join()).isNotEmpty().allMatch(ReadResult.Found.class::isInstance);
  }
}
