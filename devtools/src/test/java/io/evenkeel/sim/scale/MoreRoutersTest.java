package io.evenkeel.sim.scale;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A server's counts when the same load comes through 1 router and through 50. */
class MoreRoutersTest {
  private static Growth idle;
  private static Growth searching;
  private static Growth writing;

  @BeforeAll
  static void run() {
    var one = through(1);
    var many = through(50);
    idle = new Growth(one.get(0), many.get(0));
    searching = new Growth(one.get(1), many.get(1)).atRate("searches", 400);
    writing = new Growth(one.get(2), many.get(2)).atRate("writes", 70);
  }

  /** The writes last long enough for the bank to hear of them. */
  private static List<Map<String, Double>> through(int routers) {
    return ScaleSim.run(
        "--servers 48 --listings 20000 --seconds 1,1,10 --searches 0,500,0 --writes 0,0,96"
            + (" --routers " + routers));
  }

  @Test
  void idlingCostsNoMore() {
    idle.sparesTheMeanServer();
  }

  @Test
  void idlingCostsTheBusiestServerNoMore() {
    idle.spares("server most-messages/s");
  }

  @Test
  void searchesCostNoMore() {
    searching.sparesTheMeanServer();
  }

  @Test
  void writesCostNoMore() {
    writing.sparesTheMeanServer();
  }
}
