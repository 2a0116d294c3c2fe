package io.evenkeel.sim.scale;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A server's counts among 48 servers and among 288, with the same load on each. */
class MoreServersTest {
  private static Growth idle;
  private static Growth searching;
  private static Growth writing;

  @BeforeAll
  static void run() {
    var small = on(48);
    var large = on(288);
    idle = new Growth(small.get(0), large.get(0));
    searching = new Growth(small.get(1), large.get(1)).atRate("searches", 400);
    writing = new Growth(small.get(2), large.get(2)).atRate("writes", 80);
  }

  /** The writes last long enough for the bank to hear of them. */
  private static List<Map<String, Double>> on(int servers) {
    return ScaleSim.run(
        "--servers %d --listings 20000 --seconds 1,1,10 --searches 0,500,0 --writes 0,0,%d"
            .formatted(servers, 2 * servers));
  }

  @Test
  void idlingCostsNoMore() {
    idle.sparesTheMeanServer();
    idle.spares("server most-messages/s");
  }

  @Test
  void searchesCostTheMeanServerNoMoreMessagesOrWork() {
    searching.spares("server messages/s");
    searching.spares("server cpu-ms/s");
  }

  @Test
  void searchesCostTheMeanServerNoMoreBytes() {
    searching.spares("server kB/s");
  }

  @Test
  void searchesCostTheBusiestServerNoMore() {
    searching.sparesTheBusiestServer();
  }

  @Test
  void writesCostTheMeanServerNoMoreMessages() {
    writing.spares("server messages/s");
  }

  @Test
  void writesCostTheMeanServerNoMoreBytesOrWork() {
    writing.sparesTheMeanServer();
  }
}
