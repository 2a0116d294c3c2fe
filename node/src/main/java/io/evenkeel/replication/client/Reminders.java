package io.evenkeel.replication.client;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tells runs of servers what they have committed for this router, in case they have been resumed
 * from older images of their memory. The {@link Quarantine} says when. Confined to the loop, except
 * where a method says otherwise.
 */
final class Reminders {
  private record Run(Replica replica, Map<Integer, LogPosition> commits) {}

  /** What one run of a server should have. */
  record Commits(Address server, Replica run, List<LogPosition> positions) {}

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final Map<Address, Run> runs = new ConcurrentHashMap<>();

  Reminders(Loop loop, Calls calls, MapSource maps) {
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
  }

  /** Notes the commit for the runs that are in sync. One that has joined since has it too. */
  void note(LogPosition commit) {
    loop.requireInLoop();
    ClusterMap map = maps.current();
    for (Replica replica : map.group(commit.group()).inSync()) {
      note(map.server(replica.server()).address(), replica, commit);
    }
  }

  private void note(Address server, Replica replica, LogPosition commit) {
    Run run = runs.get(server);
    if (run == null || !run.replica.equals(replica)) {
      run = new Run(replica, new HashMap<>());
      runs.put(server, run);
    }
    run.commits.merge(commit.group(), commit, LogPosition::orLater);
  }

  /** Takes on what another router has seen, and says whether that run is still the server's. */
  boolean adopt(Commits seen) {
    loop.requireInLoop();
    if (hasEnded(seen.run)) {
      return false;
    }
    seen.positions.forEach(commit -> note(seen.server, seen.run, commit));
    return true;
  }

  List<Commits> commitsOf(List<Address> servers) {
    loop.requireInLoop();
    List<Commits> all = new ArrayList<>();
    for (Address server : servers) {
      Run run = runs.get(server);
      if (run != null) {
        all.add(new Commits(server, run.replica, List.copyOf(run.commits.values())));
      }
    }
    return all;
  }

  /** After a fork, a server would take the other side's commits for its own lost writes. */
  void forgetAll() {
    loop.requireInLoop();
    runs.clear();
  }

  /** Any thread may ask. */
  boolean hasAnyFor(Address server) {
    return runs.containsKey(server);
  }

  /** That server, and the others that are in sync in its groups. Any thread may ask. */
  List<Address> withPeers(Address server) {
    ClusterMap map = maps.current();
    Run run = runs.get(server);
    List<Group> groups = run == null ? List.of() : map.groupsOf(run.replica.server());
    Stream<Address> peers =
        groups.stream()
            .flatMap(group -> group.inSyncServers().stream())
            .map(id -> map.server(id).address());
    return Stream.concat(Stream.of(server), peers).distinct().filter(this::hasAnyFor).toList();
  }

  /**
   * Reminds it once, at its own address or by a detour, and completes with false if that is to be
   * repeated.
   */
  CompletableFuture<Boolean> remind(Address server, Address way) {
    loop.requireInLoop();
    Run run = runs.computeIfPresent(server, (_, known) -> hasEnded(known.replica) ? null : known);
    if (run == null) {
      return CompletableFuture.completedFuture(true);
    }
    var reminder = new Probe.Remind(run.replica.bootId(), List.copyOf(run.commits.values()));
    return calls
        .call(way, reminder, Probe.Remind.TIMEOUT)
        .exceptionally(Reminders::isFromALaterRun);
  }

  /** A server serves no reminders until it has joined, so it is not the run that was meant. */
  private static boolean isFromALaterRun(Throwable failure) {
    return Futures.cause(failure) instanceof CallException call
        && call.kind() == CallException.Kind.FAILED;
  }

  private boolean hasEnded(Replica run) {
    List<ServerInfo> servers = maps.current().servers();
    return run.server() >= servers.size()
        || !servers.get(run.server()).replica().equals(run)
        || servers.get(run.server()).state() == ServerInfo.State.GONE;
  }
}
