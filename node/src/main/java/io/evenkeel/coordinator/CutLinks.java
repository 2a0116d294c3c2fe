package io.evenkeel.coordinator;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Probe;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of running servers that cannot reach each other, where that has left a group with one
 * copy. The coordinators hear both, so only the group's leader can tell such a member from a slow
 * one. A pair is tested until it works again, and meanwhile shares no new group.
 */
final class CutLinks {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MOST_LINKS = 200;

  /** It is tested by the first, which led the group. */
  record Link(int from, int to) {}

  private final Loop loop;
  private final Bypass calls;
  private final long patienceNanos;
  private final Map<Link, Long> failingSinceNanos = new LinkedHashMap<>();
  private final Set<Link> testing = new HashSet<>();
  private final Set<Link> cut = new HashSet<>();

  CutLinks(Loop loop, Bypass calls, Duration patience) {
    this.loop = loop;
    this.calls = calls;
    patienceNanos = patience.toNanos();
  }

  Set<Link> cut() {
    return Set.copyOf(cut);
  }

  void round(Census census) {
    loop.requireInLoop();
    ClusterMap map = census.map();
    List.copyOf(failingSinceNanos.keySet()).forEach(link -> test(link, map));
    for (Group group : census.withOneCopy()) {
      for (int member : map.catchingUp(group)) {
        if (failingSinceNanos.size() + testing.size() < MOST_LINKS) {
          test(new Link(group.leader(), member), map);
        }
      }
    }
  }

  private void test(Link link, ClusterMap map) {
    if (!map.server(link.from).live() || !map.server(link.to).live()) {
      forget(link);
    } else if (testing.add(link)) {
      Replies.onLoop(
          calls.call(map.server(link.from).address(), new Probe.Reach(link.to), TIMEOUT),
          loop,
          reached -> tested(link, reached));
    }
  }

  private void tested(Link link, @Nullable Boolean reached) {
    testing.remove(link);
    if (reached == null) {
      return;
    }
    long now = loop.nowNanos();
    if (reached) {
      forget(link);
    } else if (now - failingSinceNanos.computeIfAbsent(link, _ -> now) >= patienceNanos) {
      cut.add(link);
    }
  }

  private void forget(Link link) {
    failingSinceNanos.remove(link);
    cut.remove(link);
  }
}
