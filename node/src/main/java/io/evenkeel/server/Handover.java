package io.evenkeel.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has other members lead a stopping server's groups, so that no write is in its hands when it goes.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** Less than the new leaders wait before they hand the leads back. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private Handover() {}

  /** Blocks until the map has the new leaders, or the coordinators have taken too long. */
  static void run(Replica self, MapSource maps, CoordinatorClient coordinators) {
    ClusterMap map = maps.current();
    var handed = new ArrayList<CompletableFuture<Boolean>>();
    for (Group group : map.groupsOf(self.server())) {
      if (group.leader() == self.server() && group.inSync().contains(self)) {
        map.serving(group).stream()
            .filter(server -> server != self.server())
            .findFirst()
            .map(
                next ->
                    new Command.ChangeGroup(group.id(), group.epoch(), next, group.inSync(), false))
            .ifPresent(
                change ->
                    handed.add(
                        coordinators
                            .submit(change)
                            .thenCompose(
                                outcome ->
                                    outcome instanceof Outcome.Applied(long version)
                                        ? maps.atLeast(version).thenApply(_ -> true)
                                        : completedFuture(false))));
      }
    }
    List<Boolean> done =
        Futures.all(Lists.map(handed, each -> Platform.orElse(each, false, PATIENCE))).join();
    LOG.info("Handed over {} of {} leads", Collections.frequency(done, true), done.size());
  }
}
