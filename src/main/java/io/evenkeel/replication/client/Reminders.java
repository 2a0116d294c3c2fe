package io.evenkeel.replication.client;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells runs of servers what they have committed for this router, in case they have been resumed
 * from older images of their memory. That breaks their connections, so they are told after every
 * break. Confined to the loop.
 */
final class Reminders {
  private static final Duration PAUSE = Duration.ofNanos(Timing.HEARTBEAT);

  private record Run(Replica replica, Map<Integer, LogPosition> commits) {}

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final Map<Address, Run> runs = new HashMap<>();
  private final Set<Address> sought = new HashSet<>();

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
      Address address = map.server(replica.server()).address();
      Run run = runs.get(address);
      if (run == null || !run.replica.equals(replica)) {
        run = new Run(replica, new HashMap<>());
        runs.put(address, run);
      }
      run.commits.merge(commit.group(), commit, LogPosition::orLater);
    }
  }

  /** Reminds the run at that address until it answers, or has ended. */
  void seek(Address server) {
    loop.requireInLoop();
    if (runs.containsKey(server) && sought.add(server)) {
      var _ = remind(server).thenAcceptAsync(settled -> tried(server, settled), loop);
    }
  }

  private void tried(Address server, boolean settled) {
    if (settled) {
      sought.remove(server);
    } else {
      loop.schedule(
          PAUSE,
          () -> {
            sought.remove(server);
            seek(server);
          });
    }
  }

  /** Reminds it once, and completes with false if that is to be repeated. */
  CompletableFuture<Boolean> remind(Address server) {
    loop.requireInLoop();
    Run run = runs.computeIfPresent(server, (_, known) -> hasEnded(known.replica) ? null : known);
    if (run == null) {
      return CompletableFuture.completedFuture(true);
    }
    var reminder = new Probe.Remind(run.replica.bootId(), List.copyOf(run.commits.values()));
    return calls.call(server, reminder, Probe.Remind.TIMEOUT).exceptionally(_ -> false);
  }

  private boolean hasEnded(Replica run) {
    List<ServerInfo> servers = maps.current().servers();
    return run.server() >= servers.size()
        || !servers.get(run.server()).replica().equals(run)
        || servers.get(run.server()).state() == ServerInfo.State.GONE;
  }
}
