package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow syncs give one group a small capacity. */
class WriteOverloadTest {
  private record Reply(int status, double seconds) {}

  private final Rig rig = new Rig();
  private final List<Reply> replies = new ArrayList<>();
  private int ids;
  private boolean stopped;

  WriteOverloadTest() {
    rig.disks.values().forEach(disk -> disk.syncTime(Duration.ofMillis(400)));
  }

  @ParameterizedTest(name = "{0} clients, with {1} writes of {2} bytes a request")
  @CsvSource({"400, 1, 10", "40, 50, 3000"})
  void clientsThatWaitForTheirRepliesAreNotRefused(int clients, int writes, int bytes) {
    for (int client = 0; client < clients; client++) {
      keepWriting(client % 2 == 0 ? rig.router : rig.otherRouter, writes, bytes);
    }
    rig.run(25);

    assertThat(replies).hasSizeGreaterThan(clients);
    assertThat(stored()).isEqualTo(replies.size());
  }

  @Test
  void aBacklogFromAStallIsWorkedOffWithNoRefusal() {
    rig.disk(rig.leader()).stallSyncs(true);
    offer(60, 6, 1, 10);
    rig.disk(rig.leader()).stallSyncs(false);
    offer(60, 20, 1, 10);

    assertThat(stored()).isEqualTo(replies.size()).isGreaterThan(1400);
  }

  @ParameterizedTest(name = "{0} writes of {1} bytes a request")
  @CsvSource({"1, 10", "200, 500"})
  void threeTimesThePeakStoresThePeakAndRefusesTheRestQuickly(int writes, int bytes) {
    for (int client = 0; client < (writes == 1 ? 300 : 20); client++) {
      keepWriting(rig.router, writes, bytes);
    }
    rig.run(20);
    double peak = stored() / 20.0;
    stopped = true;
    rig.run(10);
    replies.clear();
    offer(3 * peak, 30, writes, bytes);

    assertThat(stored() / 30.0).isGreaterThan(0.9 * peak);
    assertThat(replies).allMatch(reply -> reply.seconds < 12);
    assertThat(replies)
        .filteredOn(reply -> reply.status != 200)
        .hasSizeGreaterThan(stored())
        .allMatch(reply -> reply.status == 429 && reply.seconds < 2);
    assertThat(rig.group().epoch()).isEqualTo(1);
  }

  @Test
  void aRouterTurnsWholeBulksAwayOnlyWhileItsQueueOfThemStands() {
    for (int bulk = 0; bulk < 300; bulk++) {
      var _ = send(rig.router, 100, 500);
    }
    rig.run(1);
    assertThat(rig.router.isTooBusyFor(100)).isFalse();

    rig.run(2);
    assertThat(rig.router.isTooBusyFor(100)).isTrue();
    assertThat(rig.router.isTooBusyFor(1)).isFalse();
    rig.until(() -> !rig.router.isTooBusyFor(100));
    assertThat(stored()).isEqualTo(replies.size()).isLessThan(200);
  }

  private int stored() {
    return (int) replies.stream().filter(reply -> reply.status == 200).count();
  }

  private void offer(double perSecond, int seconds, int writes, int bytes) {
    for (int sent = 0; sent < perSecond * seconds; sent++) {
      var _ = send(rig.router, writes, bytes);
      rig.run(1 / perSecond);
    }
  }

  private void keepWriting(DocumentClient router, int writes, int bytes) {
    if (!stopped) {
      var _ =
          send(router, writes, bytes)
              .thenAccept(
                  reply -> {
                    if (reply.status == 200) {
                      keepWriting(router, writes, bytes);
                    }
                  });
    }
  }

  private CompletableFuture<Reply> send(DocumentClient router, int writes, int bytes) {
    long sentNanos = rig.world.nowNanos();
    String text = "x".repeat(bytes);
    return router
        .write(Stream.generate(() -> rig.op("id" + ids++, text)).limit(writes).toList())
        .thenApply(
            results -> {
              int worst = results.stream().mapToInt(Rig::status).max().orElseThrow();
              replies.add(new Reply(worst, (rig.world.nowNanos() - sentNanos) / 1e9));
              return replies.getLast();
            });
  }
}
