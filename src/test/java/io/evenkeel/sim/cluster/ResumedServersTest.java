package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Servers that resume from old images of their memory. A simulated process cannot be put back, so
 * the other nodes are given the later commits that they would remember.
 */
class ResumedServersTest {
  private static final int AHEAD = 1_000;

  private final Outages run = new Outages(1, 3, 1, 4).settle();
  private final SimCluster cluster = run.cluster;

  @BeforeEach
  void awaitTheFeatureLevel() {
    cluster.await(
        () -> cluster.map().featureLevel() >= Probe.AskCommits.LEVEL,
        Duration.ofMinutes(1),
        () -> "the level has not risen");
  }

  @Test
  void aRouterTellsThemOnceItsConnectionsHaveBroken() {
    run.world.filter(this::acknowledgeFromFurtherOn);
    run.writeStallMillis();
    run.world.filter((_, _, _) -> false);
    assertThat(run.everyGroupAnswers()).isTrue();

    for (RouterProcess router : cluster.routers) {
      cluster.servers.forEach(server -> router.node.refusedBy(server.address));
    }

    assertThatOnlyTheFirstGroupStops();
  }

  @Test
  void soDoTheCoordinators() {
    run.writeStallMillis();
    long epoch = cluster.map().group(0).epoch();
    var commit = new LogPosition(0, epoch, epoch, AHEAD, 1);

    new Operator(cluster).order(new Command.NoteCommits(List.of(commit)), _ -> {});

    assertThatOnlyTheFirstGroupStops();
  }

  @Test
  @KnownBug(value = "all-copies-from-old-disks", failsAt = "reads from before the commit")
  void theyAnswerNoReadBeforeTheyAreTold() {
    run.world.filter(this::acknowledgeFromFurtherOn);
    for (int round = 0; round < 10; round++) {
      run.writeStallMillis(); // Each goes through any one router.
    }
    run.world.filter((_, _, _) -> false);
    List<String> ids =
        run.ledger.inGroup(0, cluster.map().ranges()).stream().map(each -> each.id).toList();

    var reads =
        cluster.routers.getFirst().documents.read(run.ledger.indexId, ids, Duration.ofSeconds(1));
    cluster.await(reads::isDone, Duration.ofMinutes(1), () -> "no answer");

    assertThat(reads.join())
        .as("reads from before the commit")
        .noneMatch(ReadResult.Found.class::isInstance);
  }

  private boolean acknowledgeFromFurtherOn(Address from, Address to, Message message) {
    if (!(message instanceof WriteReply reply)) {
      return false;
    }
    var verdicts = reply.verdicts().stream().map(ResumedServersTest::furtherOn).toList();
    if (verdicts.equals(reply.verdicts())) {
      return false;
    }
    var later =
        new WriteReply(
            reply.attempt(), reply.from(), reply.nowNanos(), reply.mapVersion(), verdicts);
    run.servers(each -> each.address.equals(from)).getFirst().node.send(to, later);
    return true;
  }

  private static Verdict furtherOn(Verdict verdict) {
    if (verdict instanceof Verdict.Done(var receipt, int copies, var start, LogPosition at)
        && at.group() == 0
        && at.position() < AHEAD) {
      return new Verdict.Done(
          receipt, copies, start, new LogPosition(0, at.groupEpoch(), at.entryEpoch(), AHEAD, 1));
    }
    return verdict;
  }

  private void assertThatOnlyTheFirstGroupStops() {
    run.runMillis(3_000);
    assertThat(cluster.servers).noneMatch(each -> each.answers(run.ledger, 0, each.maps.current()));

    run.restartOn(run.backUp());
    assertThat(cluster.map().groups())
        .filteredOn(group -> cluster.map().serving(group).isEmpty())
        .extracting(Group::id)
        .containsExactly(0);
  }
}
