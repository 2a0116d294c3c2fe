package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/** The giving side of the map's spread: answers pulls, and pushes each version to its watchers. */
public final class MapFeed {
  static final Duration WATCH_PERIOD = Duration.ofSeconds(1);

  /** A watch outlasts two lost renewals. */
  private static final long WATCH_NANOS = WATCH_PERIOD.toNanos() * 7 / 2;

  private static final long DELTAS_KEPT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Past this much text, the whole map is the smaller answer. */
  private static final long MOST_CHARS_KEPT = DefinitionLimits.MOST_CHARS_IN_ALL;

  /** Servers and groups sent per second in answer to pulls: ten maps of 2,000 servers. */
  private static final int ENTRIES_PER_SECOND = 100_000;

  private static final int FREE_ENTRIES = 64;

  private static final int MOST_WATCHERS = 64;
  private static final int MOST_GROUPS_PUSHED = 32;
  private static final int RECIPIENTS_REMEMBERED = 32;

  private record Kept(MapDelta delta, long atNanos) {}

  private final Loop loop;
  private final Network network;
  private final Map<Address, Long> watchers = new LinkedHashMap<>();
  private final ArrayDeque<Kept> deltas = new ArrayDeque<>();
  private final List<Address> recipients = new ArrayList<>();
  private volatile ClusterMap map = ClusterMap.EMPTY;
  private long keptChars;
  private int budget = ENTRIES_PER_SECOND;

  MapFeed(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
    loop.every(WATCH_PERIOD, this::expire);
  }

  /**
   * A coordinator's feed. While it is out of touch with a leader it gives what it has but no sign
   * of life, so that its watchers look elsewhere. It tells {@code heard} which version each asker
   * has.
   */
  public static MapFeed forCoordinator(
      Loop loop, Network network, BooleanSupplier inTouch, ObjLongConsumer<Address> heard) {
    var feed = new MapFeed(loop, network);
    network.listen(
        MapMessage.Pull.class,
        loop,
        (from, pull) -> {
          heard.accept(from, pull.have());
          if (inTouch.getAsBoolean() || pull.have() < feed.map.version()) {
            feed.answer(from, pull);
          }
        });
    return feed;
  }

  public ClusterMap map() {
    return map;
  }

  /** Takes the next version and the step to it, and passes it on. */
  public void publish(ClusterMap next, MapDelta delta) {
    loop.requireInLoop();
    if (delta.version() != map.version() + 1) {
      replace(next);
      return;
    }
    map = next;
    deltas.add(new Kept(delta, loop.nowNanos()));
    keptChars += delta.chars();
    while (keptChars > MOST_CHARS_KEPT) {
      dropOldest();
    }
    announce(new MapMessage.Deltas(next.version(), List.of(delta)));
  }

  /** Takes a map that no delta leads to, if it is newer. The watchers will ask for it. */
  public void replace(ClusterMap next) {
    loop.requireInLoop();
    if (next.version() > map.version()) {
      map = next;
      deltas.clear();
      keptChars = 0;
      announce(new MapMessage.Deltas(next.version(), List.of()));
    }
  }

  /**
   * Sends the newest step straight to the groups that it changes. They must not wait for it if
   * their upstreams have failed too. A large step is left to the tree, which it would otherwise
   * flood.
   */
  public void pushToChangedGroups(MapDelta delta) {
    loop.requireInLoop();
    if (delta.groups().size() <= MOST_GROUPS_PUSHED) {
      var message = new MapMessage.Deltas(delta.version(), List.of(delta));
      delta.groups().stream()
          .flatMap(group -> group.inSyncServers().stream())
          .distinct()
          .map(server -> map.server(server).address())
          .filter(address -> !watchers.containsKey(address))
          .forEach(address -> network.send(address, message));
    }
  }

  /**
   * At a start every node asks the same few for the whole map. Past a budget, an asker is sent to a
   * node that has been served, so the number of nodes that have the map multiplies.
   */
  void answer(Address from, MapMessage.Pull pull) {
    loop.requireInLoop();
    if (pull.watch() && watchers.size() >= MOST_WATCHERS && !watchers.containsKey(from)) {
      refer(from, List.copyOf(watchers.keySet()));
      return;
    }
    if (pull.watch()) {
      watchers.put(from, loop.nowNanos());
    }
    MapMessage.Deltas steps =
        map.version() - pull.have() <= deltas.size() ? since(pull.have()) : null;
    int entries = steps == null ? map.groups().size() + map.servers().size() : steps.entries();
    if (entries > FREE_ENTRIES && budget <= 0) {
      refer(from, recipients);
      return;
    }
    if (entries > FREE_ENTRIES) {
      budget -= entries;
      recipients.add(from);
      if (recipients.size() > RECIPIENTS_REMEMBERED) {
        recipients.removeFirst();
      }
    }
    network.send(from, steps == null ? new MapMessage.Whole(map) : steps);
  }

  private void refer(Address asker, List<Address> served) {
    network.send(asker, new MapMessage.AskThere(served.get(loop.random().nextInt(served.size()))));
  }

  private MapMessage.Deltas since(long version) {
    var wanted = new ArrayList<MapDelta>();
    for (Kept kept : deltas.reversed()) {
      if (kept.delta().version() <= version) {
        break;
      }
      wanted.add(kept.delta());
    }
    return new MapMessage.Deltas(map.version(), wanted.reversed());
  }

  private void announce(MapMessage message) {
    watchers.keySet().forEach(watcher -> network.send(watcher, message));
  }

  private void dropOldest() {
    keptChars -= deltas.removeFirst().delta().chars();
  }

  private void expire() {
    long now = loop.nowNanos();
    watchers.values().removeIf(since -> now - since > WATCH_NANOS);
    while (!deltas.isEmpty() && now - deltas.getFirst().atNanos() > DELTAS_KEPT_NANOS) {
      dropOldest();
    }
    budget = ENTRIES_PER_SECOND;
  }
}
