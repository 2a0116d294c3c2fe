package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a router among each coordinator's {@link KnownRouters}, by way of a server if the direct
 * link fails. Confined to the loop.
 */
public record RouterBeacon(
    List<Address> coordinators, MapSource maps, Loop loop, Network network, Bypass bypass) {
  static final Duration PERIOD = Duration.ofSeconds(1);

  /** The server that is tried may be down, so several are tried in each period. */
  private static final Duration DETOUR_PERIOD = PERIOD.dividedBy(4);

  @Since(Probe.AskCommits.LEVEL)
  record Running(Address router) implements Bypass.Passable<Boolean> {}

  public void start() {
    loop.every(PERIOD, () -> coordinators.forEach(each -> tell(each, each)));
    loop.every(
        DETOUR_PERIOD,
        () -> coordinators.stream().filter(bypass::misses).forEach(this::tellThroughAServer));
  }

  private void tellThroughAServer(Address coordinator) {
    List<ServerInfo> servers =
        maps.current().servers().stream()
            .filter(each -> each.state() != ServerInfo.State.GONE)
            .toList();
    if (!servers.isEmpty()) {
      tell(coordinator, servers.get(loop.random().nextInt(servers.size())).address());
    }
  }

  private void tell(Address coordinator, Address hop) {
    var _ = bypass.callThrough(Stream.of(hop), coordinator, new Running(network.self()), PERIOD);
  }
}
