package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the map's {@link FeatureLevel} to the newest that every node supports. A node that does
 * not answer holds it back, but not below the oldest that this release speaks: a release which
 * knows only a lower one must not take the cluster over again, since it would pass over what has
 * been stored meanwhile. It asks nobody unless this coordinator supports a higher level itself.
 */
final class LevelRaiser {
  private static final Logger LOG = LoggerFactory.getLogger(LevelRaiser.class);
  static final Duration PERIOD = Duration.ofSeconds(5);

  private final int ownNewest;
  private final Supplier<Stream<Address>> otherNodes;
  private final Loop loop;
  private final Calls calls;
  private long askedNanos;
  private @Nullable Address awaited;

  /** {@code otherNodes} gives the coordinators and routers, which the map does not list. */
  LevelRaiser(int ownNewest, Supplier<Stream<Address>> otherNodes, Loop loop, Calls calls) {
    this.ownNewest = ownNewest;
    this.otherNodes = otherNodes;
    this.loop = loop;
    this.calls = calls;
    askedNanos = loop.nowNanos(); // By the first round, the routers have reported.
  }

  void tick(ClusterMap map, Consumer<Command> submit) {
    loop.requireInLoop();
    if (loop.nowNanos() - askedNanos >= PERIOD.toNanos()) {
      ask(map, submit);
    }
  }

  /** A cluster that is being founded has no routers to wait for. */
  void beganToLead(ClusterMap map, Consumer<Command> submit) {
    loop.requireInLoop();
    if (!map.laidOut()) {
      ask(map, submit);
    } else if (map.featureLevel() < FeatureLevel.OLDEST) {
      submit.accept(map.raising(FeatureLevel.OLDEST));
    }
  }

  private void ask(ClusterMap map, Consumer<Command> submit) {
    if (map.featureLevel() >= ownNewest) {
      return;
    }
    askedNanos = loop.nowNanos();
    Stream<Address> servers =
        map.servers().stream()
            .filter(server -> server.state() != ServerInfo.State.GONE)
            .map(ServerInfo::address);
    List<Address> nodes = Stream.concat(otherNodes.get(), servers).toList();
    var _ =
        Futures.all(nodes.stream().map(this::newestAt).toList())
            .thenAcceptAsync(
                levels -> {
                  int lowest = Collections.min(levels);
                  Address last = nodes.get(levels.indexOf(lowest));
                  if (lowest > map.featureLevel()) {
                    LOG.info("Every node supports feature level {}.", lowest);
                    submit.accept(map.raising(lowest));
                  } else if (map.featureLevel() < FeatureLevel.OLDEST) {
                    submit.accept(map.raising(FeatureLevel.OLDEST));
                  } else if (!last.equals(awaited)) {
                    awaited = last;
                    LOG.info("The next feature level waits for {}.", last);
                  }
                },
                loop);
  }

  private CompletableFuture<Integer> newestAt(Address node) {
    return calls
        .call(node, new FeatureLevel.AskSupported(), PERIOD.dividedBy(2))
        .handle((reply, _) -> reply == null ? 0 : reply.newest());
  }
}
