package io.evenkeel.fanout;

/**
 * How one server has done for a router or a relay. The counts are of frames, since the asker
 * started.
 *
 * @param latenessMillis how much later than the median server it has answered of late
 * @param late whether new work goes to its neighbours now
 * @param overdue the frames that it took too long over
 * @param covered the frames in which some of its work went to another server
 */
public record PeerFigures(
    int server, double latenessMillis, boolean late, long asked, long overdue, long covered) {
  /**
   * What two fan-outs have seen of the same server. Its lateness is that of the one that asks more.
   */
  public PeerFigures plus(PeerFigures other) {
    double millis = asked >= other.asked ? latenessMillis : other.latenessMillis;
    return new PeerFigures(
        server,
        millis,
        late || other.late,
        asked + other.asked,
        overdue + other.overdue,
        covered + other.covered);
  }
}
