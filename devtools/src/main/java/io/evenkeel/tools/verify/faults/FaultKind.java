package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/** Everything that {@code verify} can do to a local cluster. */
public enum FaultKind {
  KILL_SERVER,
  PAUSE_SERVER,
  RESTART_SERVER,
  KILL_TWO_SERVERS,
  KILL_ZONE,
  PAUSE_ZONE,
  KILL_COORDINATOR,
  KILL_COORDINATORS,
  COORDINATOR_THEN_ZONE,
  KILL_ROUTER,
  PAUSE_ROUTER,
  KILL_EVERYTHING,
  PAUSE_EVERYTHING,
  ISOLATE_SERVER,
  ISOLATE_ZONE,
  ISOLATE_MAJORITY,
  ONE_WAY_CUT,
  RANDOM_CUTS,
  TRAILING_ROUTER,
  STORM,
  EMPTY_DISK,
  OLD_DISK,
  EMPTY_COORDINATOR,
  OLD_COORDINATOR,
  FULL_DISK,
  FULL_COORDINATOR,
  DAMAGE_INDEX,
  DAMAGE_STORE,
  ADD_SERVER,
  DRAIN_SERVER,
  LOSE_SERVER,
  REDEFINE,
  REPLAY_AFTER_DELETE,
  MISSED_DELETE,
  CUT_OFF_LEADER,
  RESTART_THEN_LEADER,
  BROKEN_LAST_WRITE,
  RESENT_BULK,
  BRIEF_PAUSES,
  IDLE_ROUTERS,
  SLOW_BODIES;

  private static final int STORM_BLOWS = 12;

  /** Whether nodes must talk through the {@link Switchboard}. */
  public boolean cutsLinks() {
    return EnumSet.of(
            ISOLATE_SERVER,
            ISOLATE_ZONE,
            ISOLATE_MAJORITY,
            ONE_WAY_CUT,
            RANDOM_CUTS,
            TRAILING_ROUTER,
            CUT_OFF_LEADER)
        .contains(this);
  }

  /** Whether it writes to the index, and so needs the index to last. */
  public boolean writes() {
    return this == COORDINATOR_THEN_ZONE
        || this == ISOLATE_MAJORITY
        || this == TRAILING_ROUTER
        || this == REDEFINE
        || EnumSet.range(REPLAY_AFTER_DELETE, SLOW_BODIES).contains(this);
  }

  /** Starts from a green cluster, and returns with every node running. */
  void strike(Stage stage) throws IOException {
    switch (this) {
      case KILL_SERVER -> stage.crash(stage.pick(1, "server"));
      case PAUSE_SERVER -> Stage.freeze(stage.pick(1, "server"), stage::linger);
      case RESTART_SERVER -> {
        stage.pick("server").stop();
        stage.cluster.startAll();
      }
      case KILL_TWO_SERVERS -> stage.crash(stage.pick(2, "server"));
      case KILL_ZONE -> stage.crash(stage.anyZone());
      case PAUSE_ZONE -> Stage.freeze(stage.anyZone(), stage::linger);
      case KILL_COORDINATOR -> stage.crash(stage.pick(1, "coordinator"));
      case KILL_COORDINATORS -> stage.crash(stage.all("coordinator"));
      case COORDINATOR_THEN_ZONE -> Scenarios.coordinatorThenZone(stage);
      case KILL_ROUTER -> stage.crash(stage.pick(1, "router"));
      case PAUSE_ROUTER -> Stage.freeze(stage.pick(1, "router"), stage::linger);
      case KILL_EVERYTHING -> stage.crash(stage.all(""));
      case PAUSE_EVERYTHING -> Stage.freeze(stage.all(""), stage::linger);
      case ISOLATE_SERVER -> stage.isolate(stage.pick(1, "server"), stage::linger);
      case ISOLATE_ZONE -> Partitions.zoneWithRouter(stage);
      case ISOLATE_MAJORITY -> Partitions.majorityFromCoordinators(stage);
      case ONE_WAY_CUT -> Partitions.oneWay(stage);
      case RANDOM_CUTS -> Partitions.atRandom(stage);
      case TRAILING_ROUTER -> Scenarios.trailingRouter(stage);
      case STORM -> storm(stage);
      case EMPTY_DISK -> Disks.empty(stage, stage.pick("server"));
      case OLD_DISK -> Disks.rollBack(stage, stage.pick("server"));
      case EMPTY_COORDINATOR -> Disks.empty(stage, stage.pick("coordinator"));
      case OLD_COORDINATOR -> Disks.rollBack(stage, stage.pick("coordinator"));
      case FULL_DISK -> Disks.fill(stage);
      case FULL_COORDINATOR -> Disks.fillCoordinator(stage);
      case DAMAGE_INDEX -> Disks.damage(stage, "index");
      case DAMAGE_STORE -> Disks.damage(stage, "records");
      case ADD_SERVER -> MembershipFaults.add(stage);
      case DRAIN_SERVER -> MembershipFaults.drain(stage);
      case LOSE_SERVER -> MembershipFaults.lose(stage);
      case REDEFINE -> Redefinitions.thereAndBack(stage);
      case REPLAY_AFTER_DELETE -> Scenarios.replayAfterDelete(stage);
      case MISSED_DELETE -> Scenarios.missedDelete(stage);
      case CUT_OFF_LEADER -> Scenarios.cutOffLeader(stage);
      case RESTART_THEN_LEADER -> Scenarios.restartThenLeader(stage);
      case BROKEN_LAST_WRITE -> Scenarios.brokenLastWrite(stage);
      case RESENT_BULK -> Scenarios.resentBulk(stage);
      case BRIEF_PAUSES -> Holdups.briefPauses(stage);
      case IDLE_ROUTERS -> Holdups.idleRouters(stage);
      case SLOW_BODIES -> Holdups.slowBodies(stage);
    }
  }

  /** Kills, freezes and revives any nodes, never waiting for the cluster to recover. */
  private static void storm(Stage stage) {
    for (int blow = 0; blow < STORM_BLOWS; blow++) {
      NodeFolder node = stage.pick(stage.random.nextBoolean() ? "server" : "");
      switch (stage.random.nextInt(3)) {
        case 0 -> node.kill();
        case 1 -> Stage.freeze(List.of(node), () -> Stage.sleep(stage.random.nextInt(3000)));
        default -> stage.cluster.startAll();
      }
      Stage.sleep(stage.random.nextInt(1500));
    }
    stage.cluster.startAll();
  }

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
