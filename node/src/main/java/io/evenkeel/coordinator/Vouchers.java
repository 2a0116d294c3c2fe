package io.evenkeel.coordinator;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a new leader when its map is known to lack nothing. Until then the map could be from a
 * backup, and definitions or servers' numbers that were given out on both sides cannot be merged.
 *
 * <p>After most elections it is enough that most coordinators are {@linkplain Assurance assured},
 * since one of those has every committed entry. Otherwise any one server may be alone in knowing of
 * a change, so every server that is not gone must show that it knows nothing more, and has not put
 * the leader's steps on top of versions that were lost.
 */
final class Vouchers {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int SERVERS_PER_ROUND = 200;
  private static final int FETCHES_AT_ONCE = 4;

  private final Supplier<ClusterMap> map;
  private final int coordinators;
  private final Loop loop;
  private final Bypass calls;
  private final Consumer<Address> knowsMore;
  private final Consumer<Address> forked;
  private final BitSet assured = new BitSet();
  private final BitSet asked = new BitSet();
  private final BitSet vouching = new BitSet();
  private final BitSet conflicting = new BitSet();
  private int cursor;
  private int fetches;
  private boolean enough;

  Vouchers(
      Supplier<ClusterMap> map,
      int coordinators,
      Loop loop,
      Bypass calls,
      Consumer<Address> knowsMore,
      Consumer<Address> forked) {
    this.map = map;
    this.coordinators = coordinators;
    this.loop = loop;
    this.calls = calls;
    this.knowsMore = knowsMore;
    this.forked = forked;
  }

  boolean areEnough() {
    return enough;
  }

  /** A server whose map conflicts counts as heard, since only a deletion can end the conflict. */
  boolean coverEveryGroup() {
    return enough || map.get().isSpannedBy(id -> vouching.get(id) || conflicting.get(id));
  }

  /** Whether the server has yet to vouch, and is not gone. */
  boolean isUnheard(int server) {
    return !vouching.get(server) && map.get().server(server).state() != ServerInfo.State.GONE;
  }

  /** This leader lays the groups out, so nobody can know more. */
  void waive() {
    loop.requireInLoop();
    enough = true;
  }

  void assuredBy(int coordinator) {
    loop.requireInLoop();
    assured.set(coordinator);
    enough |= 2 * assured.cardinality() > coordinators;
  }

  /** The servers that have yet to vouch. A map with no groups has no listings to lose. */
  List<ServerInfo> awaited() {
    ClusterMap now = map.get();
    return enough || !now.laidOut()
        ? List.of()
        : now.servers().stream()
            .filter(each -> each.state() != ServerInfo.State.GONE && !vouching.get(each.id()))
            .toList();
  }

  /** Asks some more of the awaited servers. */
  void ask() {
    List<ServerInfo> awaited = settle();
    if (awaited.isEmpty()) {
      return;
    }
    long own = MapMerger.fingerprint(map.get());
    var question = new Probe.Compare(map.get().version(), MapMerger.checksum(map.get()));
    for (int i = Math.min(SERVERS_PER_ROUND, awaited.size()); i > 0; i--) {
      cursor = (cursor + 1) % awaited.size();
      ServerInfo server = awaited.get(cursor);
      if (!asked.get(server.id())) {
        asked.set(server.id());
        Replies.onLoop(
            calls.call(server.address(), question, TIMEOUT),
            loop,
            print -> compared(server, own, print));
      }
    }
  }

  private List<ServerInfo> settle() {
    List<ServerInfo> awaited = awaited();
    enough |= awaited.isEmpty() && map.get().laidOut();
    return awaited;
  }

  /** Another server may have taken over its address. */
  private void compared(ServerInfo server, long own, Probe.@Nullable Fingerprint print) {
    if (print == null || !print.server().equals(server.name())) {
      asked.clear(server.id());
    } else if (print.match() != Probe.Match.SAME) {
      asked.clear(server.id());
      (print.match() == Probe.Match.FORKED ? forked : knowsMore).accept(server.address());
    } else if (print.map() == own) {
      vouched(server);
    } else if (fetches < FETCHES_AT_ONCE) {
      fetches++;
      Replies.onLoop(Salvage.from(server.address(), calls), loop, known -> fetched(server, known));
    } else {
      asked.clear(server.id());
    }
  }

  private void fetched(ServerInfo server, @Nullable ClusterMap known) {
    fetches--;
    asked.clear(server.id());
    if (known == null || !known.laidOut()) {
      return;
    }
    if (MapMerger.covers(map.get(), known)) {
      vouched(server);
    } else {
      conflicting.set(server.id(), MapMerger.conflict(map.get(), known) != null);
      knowsMore.accept(server.address());
    }
  }

  private void vouched(ServerInfo server) {
    vouching.set(server.id());
    var _ = settle();
  }
}
