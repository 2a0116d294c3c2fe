package io.evenkeel.map;

import static io.evenkeel.map.Outcome.Reason.CONFLICT;
import static io.evenkeel.map.Outcome.Reason.INVALID;
import static io.evenkeel.map.Rejection.unless;

import io.evenkeel.map.ServerInfo.State;
import java.util.Optional;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The commands that change servers. Legal transitions: UP to DRAINING; either to DOWN and back to
 * what it was; any to GONE, which is final.
 */
final class ServerRules {
  private final Draft draft;
  private final SortedSet<Integer> draining;
  private final int groupSize;

  ServerRules(Draft draft, SortedSet<Integer> draining, int groupSize) {
    this.draft = draft;
    this.draining = draining;
    this.groupSize = groupSize;
  }

  void register(Command.RegisterServer command) {
    ServerInfo known = newestNamed(command.name());
    int id = draft.serverCount();
    boolean filling = draft.groupCount() > 0;
    if (known != null && known.state() == State.GONE) {
      unless(known.bootId() != command.bootId(), INVALID, "it was drained or declared lost");
    } else if (known != null) {
      id = known.id();
      filling = known.filling();
      if (!known.machine().equals(command.machine())) {
        checkNewMachine(known, command.machine());
      }
    }
    draft.put(
        new ServerInfo(
                id,
                command.name(),
                command.address(),
                command.machine(),
                command.zone(),
                command.bootId(),
                liveState(id),
                filling)
            .withDrained(isDrained(id)));
    if (known != null && known.id() != id) {
      outdateRestarts(known.id(), id);
    }
  }

  /**
   * A restart that was proposed before a lost holder returned has not taken its log into account.
   */
  private void outdateRestarts(int lost, int returned) {
    ClusterMap map = draft.whole();
    for (Group group : map.groupsOf(lost)) {
      if (map.returnedHolders(group).contains(returned)
          && group.inSync().stream().allMatch(draft::hasEnded)) {
        draft.put(group.withEpoch(group.epoch() + 1));
      }
    }
  }

  private @Nullable ServerInfo newestNamed(String name) {
    for (int id = draft.serverCount() - 1; id >= 0; id--) {
      if (draft.server(id).name().equals(name)) {
        return draft.server(id);
      }
    }
    return null;
  }

  private void checkNewMachine(ServerInfo server, String machine) {
    for (Group group : draft.whole().groupsOf(server.id())) {
      for (int member : group.members()) {
        unless(
            !draft.server(member).machine().equals(machine),
            INVALID,
            "it shares a group with %s, which is on machine %s too"
                .formatted(draft.server(member).name(), machine));
      }
    }
  }

  void mark(Command.MarkServer command) {
    ServerInfo server = running(command.replica());
    draft.put(
        command.answers()
            ? server.withState(liveState(server.id()))
            : server.withState(State.DOWN).withFilling(draft.groupCount() > 0));
  }

  void filled(Command.Filled command) {
    ServerInfo server = running(command.replica());
    unless(server.live(), CONFLICT, "the server is down");
    draft.put(server.withFilling(false));
  }

  void takeOver(Command.TakeOver command) {
    ServerInfo server = draft.server(command.server());
    unless(server.returnedAt() == command.returnedAt(), CONFLICT, "that return is over");
    draft.put(server.withReturnedAt(0));
  }

  private ServerInfo running(Replica replica) {
    ServerInfo server = draft.server(replica.server());
    unless(
        server.replica().equals(replica) && server.state() != State.GONE,
        CONFLICT,
        "that run of the server is over");
    return server;
  }

  void drain(Command.Drain command) {
    ServerInfo server = draft.server(command.server());
    if (server.state() == State.GONE || draining.contains(server.id())) {
      return;
    }
    long needed = Math.clamp(machinesWithout(-1), 2, groupSize);
    unless(
        machinesWithout(server.id()) >= needed,
        INVALID,
        "draining %s would leave fewer than %d machines; add a server first"
            .formatted(server.name(), needed));
    Optional<String> lack = Drains.lackOfTakers(draft.whole(), server.id(), groupSize);
    if (lack.isPresent() && draft.base().featureLevel() >= Drains.CHECKED_LEVEL) {
      throw new Rejection(INVALID, lack.get());
    }
    draining.add(server.id());
    draft.put(
        server
            .withState(server.live() ? State.DRAINING : server.state())
            .withDrained(isDrained(server.id())));
  }

  private boolean isDrained(int server) {
    return draining.contains(server) && draft.base().featureLevel() >= ServerInfo.RETURNS_LEVEL;
  }

  private long machinesWithout(int excluded) {
    return draft.whole().servers().stream()
        .filter(server -> server.state() != State.GONE)
        .filter(server -> server.id() != excluded && !draining.contains(server.id()))
        .map(ServerInfo::machine)
        .distinct()
        .count();
  }

  void declareLost(Command.DeclareLost command) {
    ServerInfo server = draft.server(command.server());
    if (server.live()) {
      ClusterMap map = draft.whole();
      for (Group group : map.groupsOf(server.id())) {
        boolean anotherServes =
            group.inSyncServers().stream()
                .anyMatch(id -> id != server.id() && map.serves(id, group));
        unless(
            anotherServes || !map.serves(server.id(), group),
            INVALID,
            "%s is running and has the only current copy of group %d"
                .formatted(server.name(), group.id()));
      }
    }
    draining.remove(server.id());
    draft.put(server.withState(State.GONE));
  }

  /** One that joined the other side of a fork is listed here, only to be gone. */
  void declareLost(ServerInfo forked) {
    ServerInfo known = newestNamed(forked.name());
    if (known != null && known.state() != State.GONE) {
      declareLost(new Command.DeclareLost(known.id()));
    } else {
      draft.put(
          new ServerInfo(
              draft.serverCount(),
              forked.name(),
              forked.address(),
              forked.machine(),
              forked.zone(),
              forked.bootId(),
              State.GONE,
              false));
    }
  }

  private State liveState(int server) {
    return draining.contains(server) ? State.DRAINING : State.UP;
  }
}
