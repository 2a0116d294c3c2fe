package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.WatchedClock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What all the frames of a fan-out share. Only {@link #figures} may be called off the loop. */
final class Peers {
  /** A server's usual time is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  /** What is kept about one server. Other threads may read stale figures. */
  static final class Peer {
    PeerGlossary glossary = new PeerGlossary();
    long asked;
    long overdue;
    long covered;
    double usualNanos;

    void answered(long tookNanos) {
      usualNanos += (tookNanos - usualNanos) / FRAMES_AVERAGED;
    }
  }

  final Loop loop;
  final WatchedClock watched;
  final Calls calls;
  final MapSource maps;
  final Lateness lateness;
  final Outages outages;
  final AnswerMerger merger = new AnswerMerger();
  private final Map<Integer, Peer> byServer = new ConcurrentHashMap<>();

  Peers(Loop loop, Calls calls, MapSource maps) {
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    lateness = calls.lateness();
    outages = new Outages(loop, lateness);
    watched = new WatchedClock(loop);
  }

  Peer get(int server) {
    return byServer.computeIfAbsent(server, _ -> new Peer());
  }

  ClusterMap map() {
    return maps.current();
  }

  Address address(int server) {
    return map().server(server).address();
  }

  List<PeerFigures> figures() {
    var known = new TreeMap<>(byServer);
    double[] usual =
        known.values().stream().mapToDouble(peer -> peer.usualNanos).sorted().toArray();
    return known.entrySet().stream()
        .map(each -> figures(each.getKey(), each.getValue(), usual[usual.length / 2]))
        .toList();
  }

  private PeerFigures figures(int server, Peer peer, double medianNanos) {
    return new PeerFigures(
        server,
        Math.max(0, peer.usualNanos - medianNanos) / 1e6,
        lateness.isLate(address(server)),
        peer.asked,
        peer.overdue,
        peer.covered);
  }
}
