package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ways to servers that are silent to this node, but answer through another server. One is used
 * only after a probe has come back by it, so that no search waits longer for a server that is dead.
 */
public final class Detours {
  private static final Duration PROBE_PERIOD = Duration.ofMillis(250);
  private static final long TRUSTED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int PROBES_AT_ONCE = 3;

  private static final class Way {
    long nextProbeNanos;
    int lastBetween;
    @Nullable Address detour;
    long answeredNanos;

    Way(int server, long nowNanos) {
      lastBetween = server;
      nextProbeNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final Map<Integer, Way> ways = new HashMap<>();

  public Detours(Loop loop, Calls calls, MapSource maps) {
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
  }

  /** An address at which a silent server has just answered, if any. It goes on looking for one. */
  public @Nullable Address find(int server) {
    loop.requireInLoop();
    ServerInfo target = maps.current().server(server);
    if (!target.live() || !calls.detector().isDown(target.address())) {
      return null;
    }
    long now = loop.nowNanos();
    Way way = ways.computeIfAbsent(server, _ -> new Way(server, now));
    if (now - way.nextProbeNanos >= 0) {
      way.nextProbeNanos = now + PROBE_PERIOD.toNanos();
      probeSome(way, target);
    }
    return now - way.answeredNanos < TRUSTED_NANOS ? way.detour : null;
  }

  /** Tries the way that worked last, and the next few servers in turn. */
  private void probeSome(Way way, ServerInfo target) {
    if (way.detour != null) {
      probe(way, way.detour);
    }
    List<ServerInfo> servers = maps.current().servers();
    for (int seen = 0, probed = 0; seen < servers.size() && probed < PROBES_AT_ONCE; seen++) {
      way.lastBetween = (way.lastBetween + 1) % servers.size();
      ServerInfo between = servers.get(way.lastBetween);
      if (between.live() && !calls.detector().isDown(between.address())) {
        probe(way, DetourNetwork.through(between.address(), target.address()));
        probed++;
      }
    }
  }

  private void probe(Way way, Address detour) {
    var _ =
        calls
            .call(detour, new FeatureLevel.AskSupported(), Duration.ofNanos(TRUSTED_NANOS))
            .thenRunAsync(
                () -> {
                  way.detour = detour;
                  way.answeredNanos = loop.nowNanos();
                },
                loop);
  }
}
