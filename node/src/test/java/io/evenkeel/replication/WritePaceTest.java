package io.evenkeel.replication;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server that is busy with searches admits the small parts of bulks together. */
class WritePaceTest {
  private static final int SERVERS = 6;
  private static final int BULK = 40;
  private static final Duration PROMPTLY = Duration.ofMillis(50);

  private final Rig rig = new Rig(SERVERS, 12, 1);
  private final List<CompletableFuture<List<WriteResult>>> bulks = new ArrayList<>();
  private int rounds;
  private int reports;
  private int overtaken;

  WritePaceTest() {
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof Append append && !append.entries().isEmpty()) {
            rounds++;
          } else if (message instanceof Progress) {
            reports++;
          } else if (message instanceof WriteReply reply) {
            for (Verdict verdict : reply.verdicts()) {
              overtaken +=
                  verdict instanceof Verdict.Declined(var _, var why) && why == Obstacle.OVERTAKEN
                      ? 1
                      : 0;
            }
          }
          return false;
        });
  }

  @Test
  void onlyAMachineThatIsBusyAndSearchedTakesFewerRounds() {
    become(0.9, 1_000);
    int calm = roundsOfAFeed();

    become(0.1, 0);
    assertThat(roundsOfAFeed()).isGreaterThan(calm * 9 / 10);

    become(0.1, 1_000);
    assertThat(roundsOfAFeed()).isLessThan(calm / 3);
  }

  @Test
  void theEntriesOfARoundAreReportedTogether() {
    become(0.1, 1_000);
    reports = 0;

    int made = roundsOfAFeed();

    assertThat(reports).isLessThan(4 * made);
  }

  @Test
  void aSmallRequestIsNotHeldAndFollowsTheBulksBeforeIt() {
    become(0.1, 1_000);
    feed(10);
    var bulk = sendBulk(rig.router, rig.op("job", "early"));
    rig.run(0.02);
    assertThat(bulk).isNotDone();

    var later = rig.otherRouter.write(List.of(rig.op("job", "late")));

    assertThat(rig.time(() -> rig.await(later))).isLessThan(PROMPTLY);
    assertThat(Rig.written(rig.await(bulk).getFirst()).version()).isEqualTo(1);
    assertThat(rig.get("job")).isEqualTo("late");
  }

  @Test
  void aHeldPartOvertakesNoneThatWasSentAfterItCame() {
    become(0.1, 1_000);
    feed(10);
    overtaken = 0;

    var first = sendBulk(rig.router, rig.op("job", "first"));
    rig.run(0.03);
    assertThat(first).isNotDone();
    rig.await(sendBulk(rig.otherRouter, rig.op("job", "second")));

    assertThat(overtaken).isZero();
    assertThat(rig.get("job")).isEqualTo("second");
  }

  @Test
  void theRestOfAPartWaitsForNoSecondBeat() {
    become(0.1, 1_000);
    feed(10);
    var loggedInPieces = range(0, 60).mapToObj(n -> rig.op("reluctant-" + n, "text"));

    var bulk = sendBulk(rig.router, loggedInPieces.toArray(WriteOp[]::new));
    feed(9);

    assertThat(bulk).isDone();
  }

  @Test
  void aClientThatAwaitsEachBulkIsSeldomHeld() {
    become(0.1, 1_000);

    Duration took = rig.time(() -> range(0, 100).forEach(_ -> rig.await(sendBulk(rig.router))));

    assertThat(took.dividedBy(100)).isLessThan(PROMPTLY);
  }

  @Test
  void aLoadIsNotHeld() {
    become(0.1, 1_000);
    feed(10);

    assertThat(rig.time(() -> rig.load("loaded-", 1_000))).isLessThan(PROMPTLY.multipliedBy(2));
  }

  @Test
  void writesThatALeaderHeldWhenItDiedAreSentAgain() {
    become(0.1, 1_000);
    feed(12);
    assertThat(bulks.getLast()).isNotDone();

    rig.kill(rig.leader());

    bulks.forEach(
        bulk -> assertThat(rig.await(bulk)).allMatch(each -> Rig.written(each).version() == 1));
  }

  private void become(double idle, long searchesPerSecond) {
    long since = rig.world.nowNanos();
    for (int server = 0; server < SERVERS; server++) {
      rig.server(server).idlePart().set(idle);
      rig.server(server)
          .replication()
          .yieldTo(() -> searchesPerSecond * (rig.world.nowNanos() - since) / Timing.SECOND);
    }
    rig.run(20);
  }

  private int roundsOfAFeed() {
    rounds = 0;
    feed(60);
    bulks.forEach(bulk -> rig.await(bulk).forEach(Rig::written));
    return rounds;
  }

  private void feed(int count) {
    for (int i = 0; i < count; i++) {
      var _ = sendBulk(i % 2 == 0 ? rig.router : rig.otherRouter);
      rig.run(0.03);
    }
  }

  private CompletableFuture<List<WriteResult>> sendBulk(DocumentClient router, WriteOp... first) {
    var ops = new ArrayList<>(List.of(first));
    range(0, BULK).forEach(n -> ops.add(rig.op(bulks.size() + "-" + n, "text")));
    bulks.add(router.write(ops));
    return bulks.getLast();
  }
}
