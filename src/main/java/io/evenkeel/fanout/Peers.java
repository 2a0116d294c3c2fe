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
import java.util.concurrent.ConcurrentSkipListMap;

/** What all the frames of a fan-out share. Only {@link #figures} may be called off the loop. */
final class Peers {
  /** The lateness that is reported is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 64;

  /** What is kept about one server. Other threads may read stale figures. */
  static final class Peer {
    PeerGlossary glossary = new PeerGlossary();
    long asked;
    long overdue;
    long covered;
    private double latenessNanos;

    void answered(long nanosAfterMedian) {
      latenessNanos += (nanosAfterMedian - latenessNanos) / FRAMES_AVERAGED;
    }
  }

  final Loop loop;
  final WatchedClock watched;
  final Calls calls;
  final MapSource maps;
  final Lateness lateness;
  final Outages outages;
  final AnswerMerger merger = new AnswerMerger();
  private final Map<Integer, Peer> byServer = new ConcurrentSkipListMap<>();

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
    return RelayProcesses.includes(server)
        ? RelayProcesses.address(server)
        : map().server(server).address();
  }

  List<PeerFigures> figures() {
    return byServer.entrySet().stream()
        .filter(each -> !RelayProcesses.includes(each.getKey()))
        .map(each -> figures(each.getKey(), each.getValue()))
        .toList();
  }

  private PeerFigures figures(int server, Peer peer) {
    return new PeerFigures(
        server,
        peer.latenessNanos / 1e6,
        lateness.isLate(address(server)),
        peer.asked,
        peer.overdue,
        peer.covered);
  }
}
