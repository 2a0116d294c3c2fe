package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Answer;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Servers that resume from old images of their memory. A simulated process cannot be put back, so
 * the other nodes are given the later commits that they would remember.
 */
class ResumedServersTest {
  private static final int AHEAD = 1_000;

  private Outages run;
  private SimCluster cluster;
  private RouterProcess router;

  @BeforeEach
  void start() {
    start(new Outages(1, 3, 1, 4));
  }

  private void start(Outages outages) {
    run = outages.settle();
    cluster = run.cluster;
    router = cluster.routers.getFirst();
    cluster.await(
        () -> cluster.map().featureLevel() == FeatureLevel.NEWEST,
        Duration.ofMinutes(1),
        () -> "the level has not risen");
  }

  @Test
  void aRouterTellsThemOnceItsConnectionsHaveBroken() {
    run.world.filter(this::acknowledgeFromFurtherOn);
    run.writeStallMillis();
    run.world.filter((_, _, _) -> false);
    assertThat(run.everyGroupAnswers()).isTrue();

    for (RouterProcess each : cluster.routers) {
      cluster.servers.forEach(server -> each.node.refusedBy(server.address));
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

  /** A router need have no connection to the other members, and so may see only one break. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theyAnswerNoReadBeforeTheyAreTold(int breaks) {
    writeThroughEveryRouter(this::acknowledgeFromFurtherOn);
    run.world.filter((_, _, message) -> isReminder(message));

    cluster.servers.subList(0, breaks).forEach(server -> router.node.refusedBy(server.address));

    assertThat(readGroup(0))
        .as("reads from before the commit")
        .noneMatch(ReadResult.Found.class::isInstance);
    run.world.filter((_, _, _) -> false);
    assertThat(readGroup(0)).noneMatch(ReadResult.Found.class::isInstance);
    assertThatOnlyTheFirstGroupStops();
  }

  /** Only the router that searches has seen the commit, and its own reminders are lost. */
  @ParameterizedTest
  @ValueSource(ints = {6, 16})
  void norASearchThroughARootOrRelayThatSawNoCommit(int routers) {
    start(new Outages(1, new SimCluster.Shape(3, 3, 1, 4, 3, routers)));
    var searches = new WideSearches(cluster, run.tally, 1);
    run.runMillis(5_000);
    router = searches.routerWithoutDuty();
    var ahead = new ArrayList<Message>();
    run.world.filter(
        (from, to, message) ->
            to.equals(router.address)
                && acknowledgeFromFurtherOn(from, to, message)
                && ahead.add(message));
    while (ahead.isEmpty()) {
      run.writeStallMillis();
    }
    assertThat(missingFrom(searches.search(router))).isEmpty();
    run.world.filter((from, _, message) -> from.equals(router.address) && isReminder(message));

    router.node.refusedBy(cluster.servers.getFirst().address);

    assertThat(missingFrom(searches.search(router))).isNotEmpty();
  }

  private List<Integer> missingFrom(CompletableFuture<Answer> search) {
    assertThat(run.world.runUntil(search::isDone, Duration.ofMinutes(1))).isTrue();
    return search.join().coverage().missing();
  }

  @Test
  void norDoTheyTakeAWriteThatCouldHideTheLoss() {
    writeThroughEveryRouter(this::acknowledgeFromFurtherOn);
    var reached = new ArrayList<Message>();
    run.world.filter(
        (_, _, message) -> isReminder(message) || (isWrite(message) && !reached.add(message)));

    cluster.routers.forEach(each -> each.node.refusedBy(cluster.servers.getFirst().address));
    run.clients.overwrite(run.ledger, run.ledger.ids);
    run.runMillis(1_000);

    assertThat(reached).isEmpty();
  }

  @Test
  void aBreakCostsSoundServersOneRoundTrip() {
    writeThroughEveryRouter((_, _, _) -> false);
    cluster.servers.forEach(server -> router.node.refusedBy(server.address));
    long startNanos = run.world.nowNanos();

    assertThat(readGroup(0)).isNotEmpty().allMatch(ReadResult.Found.class::isInstance);
    assertThat(Duration.ofNanos(run.world.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(20));
  }

  @Test
  void aLeaderWhoseLinkStaysCutIsRemindedByADetour() {
    writeThroughEveryRouter((_, _, _) -> false);
    Address leader = cluster.map().server(cluster.map().group(0).leader()).address();
    for (RouterProcess each : cluster.routers) {
      run.world.cut(each.address, leader);
      run.world.cut(leader, each.address);
      each.node.every(Duration.ofMillis(50), () -> each.node.refusedBy(leader));
    }
    long epochs = run.changesOfSet();

    assertThat(run.writeStallMillis()).isLessThan(5_000);
    assertThat(readGroup(0)).allMatch(ReadResult.Found.class::isInstance);
    assertThat(run.changesOfSet()).isEqualTo(epochs);
  }

  private void writeThroughEveryRouter(SimWorld.Filter filter) {
    run.world.filter(filter);
    for (int round = 0; round < 10; round++) {
      run.writeStallMillis(); // Each goes through any one router.
    }
  }

  private List<ReadResult> readGroup(int group) {
    List<String> ids =
        run.ledger.inGroup(group, cluster.map().ranges()).stream().map(each -> each.id).toList();
    var reads = router.documents.read(run.ledger.indexId, ids, Duration.ofSeconds(1));
    assertThat(run.world.runUntil(reads::isDone, Duration.ofMinutes(1))).isTrue();
    return reads.join();
  }

  private static boolean isReminder(Message message) {
    return message instanceof Wrapper call && call.content() instanceof Probe.Remind;
  }

  private static boolean isWrite(Message message) {
    return message instanceof WriteAttempt attempt && !attempt.parts().isEmpty();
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
