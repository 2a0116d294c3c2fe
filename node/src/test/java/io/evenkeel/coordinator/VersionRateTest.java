package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Rig.Follower;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.sim.SimCoordinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node handles every version, so a hundred changes a second must not make as many. */
class VersionRateTest {
  private static final int SERVERS = 300;
  private static final int SECONDS = 3;

  private final Rig rig = new Rig(1, SimCoordinators.cluster(3, SERVERS, 100 * SECONDS, 3));
  private final Map<String, Follower> servers =
      IntStream.range(0, SERVERS)
          .mapToObj(rig::server)
          .collect(Collectors.toMap(each -> each.node().self().host(), each -> each));

  @BeforeEach
  void settle() {
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(6));
  }

  @Test
  void evictionsMakeTenVersionsASecondAndJoinsTwo() {
    assertThat(versionsFor(VersionRateTest::eviction)).isBetween(1L, 10L * SECONDS + 1);
    assertThat(versionsFor(this::join)).isBetween(1L, 2L * SECONDS + 1);
  }

  @Test
  void anEvictionDoesNotWaitWithTheHandovers() {
    assertIsPrompt(eviction(rig.leadersMap().group(0)));
  }

  @Test
  void norDoesTheJoinThatLetsAGroupTakeWritesAgain() {
    rig.submit(eviction(rig.leadersMap().group(0)));
    rig.submit(eviction(rig.leadersMap().group(0)));

    Group alone = rig.leadersMap().group(0);
    assertIsPrompt(change(alone, replicasOf(alone).subList(0, 2)));
  }

  @Test
  void norDoesTheNewEpochThatEndsAPledge() {
    Group group = rig.leadersMap().group(0);

    assertIsPrompt(change(group, group.inSync()));
  }

  private void assertIsPrompt(Command command) {
    rig.pin("the version before");
    CompletableFuture<Outcome> outcome = rig.client.coordinators().submit(command);
    rig.world.runFor(Duration.ofMillis(150));

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Applied.class);
  }

  /** Each group's leader in turn proposes the change. */
  private long versionsFor(Function<Group, Command> change) {
    long before = rig.leadersMap().version();
    var outcomes = new ArrayList<CompletableFuture<Outcome>>();
    for (Group group : rig.leadersMap().groups()) {
      Follower leader = servers.get(rig.leadersMap().server(group.leader()).name());
      outcomes.add(leader.coordinators().submit(change.apply(group)));
      rig.world.runFor(Duration.ofMillis(10));
    }
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Applied);
    return rig.leadersMap().version() - before;
  }

  private static Command eviction(Group group) {
    return change(group, group.inSync().subList(0, group.inSync().size() - 1));
  }

  private Command join(Group group) {
    return change(group, replicasOf(group));
  }

  private List<Replica> replicasOf(Group group) {
    return group.members().stream().map(id -> rig.leadersMap().server(id).replica()).toList();
  }

  private static Command change(Group group, List<Replica> inSync) {
    return new Command.ChangeGroup(group.id(), group.epoch(), group.leader(), inSync, false);
  }
}
