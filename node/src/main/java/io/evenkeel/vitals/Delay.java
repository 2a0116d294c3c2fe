package io.evenkeel.vitals;

import io.evenkeel.fanout.PeerFigures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * How one server has looked of late to those who send it searches.
 *
 * @param lateMillis how long after the median server it answers, for the asker that finds it worst
 * @param overduePerSecond the frames that it took too long over
 * @param coveredPerSecond the frames in which a neighbour answered for it
 */
public record Delay(double lateMillis, double overduePerSecond, double coveredPerSecond) {
  static final Delay NONE = new Delay(0, 0, 0);

  /** A healthy server is this close to the median, and is left out to keep reports short. */
  private static final double NOTABLE_MILLIS = 0.5;

  /** The notable delays in one asker's readings, by server id. */
  static Map<Integer, Delay> in(RateWindow<Map<Integer, PeerFigures>> readings) {
    var delays = new HashMap<Integer, Delay>();
    readings
        .latest()
        .forEach(
            (server, now) -> {
              // The moving average stands still while nothing is asked.
              boolean asked = rate(readings, server, PeerFigures::asked) > 0;
              var delay =
                  new Delay(
                      asked && now.latenessMillis() >= NOTABLE_MILLIS ? now.latenessMillis() : 0,
                      rate(readings, server, PeerFigures::overdue),
                      rate(readings, server, PeerFigures::covered));
              if (!delay.equals(NONE)) {
                delays.put(server, delay);
              }
            });
    return delays;
  }

  private static double rate(
      RateWindow<Map<Integer, PeerFigures>> readings,
      int server,
      ToLongFunction<PeerFigures> counter) {
    return readings.perSecond(
        all -> all.containsKey(server) ? counter.applyAsLong(all.get(server)) : 0);
  }

  static Map<Integer, PeerFigures> byServer(List<PeerFigures> figures) {
    var byServer = new HashMap<Integer, PeerFigures>();
    figures.forEach(each -> byServer.merge(each.server(), each, PeerFigures::plus));
    return byServer;
  }

  /** What two sets of askers see between them. */
  static Map<Integer, Delay> merge(Map<Integer, Delay> some, Map<Integer, Delay> others) {
    var all = new HashMap<>(some);
    others.forEach((server, delay) -> all.merge(server, delay, Delay::plus));
    return all;
  }

  private Delay plus(Delay other) {
    return new Delay(
        Math.max(lateMillis, other.lateMillis),
        overduePerSecond + other.overduePerSecond,
        coveredPerSecond + other.coveredPerSecond);
  }
}
