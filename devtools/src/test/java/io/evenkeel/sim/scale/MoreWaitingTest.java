package io.evenkeel.sim.scale;

import io.evenkeel.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A server's counts in an overloaded cluster, and when four times as many requests press on it. */
class MoreWaitingTest {
  private static Growth load;
  private static Map<String, Double> pressed;

  @BeforeAll
  static void load() {
    pressed = loadedBy(12, "TWO_CHOICE");
    load = new Growth(loadedBy(3, "TWO_CHOICE"), pressed);
  }

  @Test
  void moreSearchesCostNoMoreAndLowerNoGoodput() {
    var overload = new Growth(offered(2_000), offered(8_000)).atRate("searches", 500);

    overload.sparesTheMeanServer();
    overload.spares("searches mean-open");
    overload.keeps("searches good/s");
  }

  /** Slow searches fill the servers at a rate that is quick to simulate. */
  private static Map<String, Double> offered(int rate) {
    String cluster = "--servers 12 --routers 8 --listings 20000 --cost SEARCH=600";
    return ScaleSim.run(cluster + " --seconds 2,3 --searches " + rate).getLast();
  }

  @Test
  void moreWaitingWritesSendNoMore() {
    load.spares("server messages/s");
    load.spares("server kB/s");
  }

  @Test
  void moreWaitingWritesSlowNoLoad() {
    load.keeps("copies written/s");
  }

  @Test
  @KnownBug(value = "first-load-crawls", failsAt = "copies written/s")
  void aFirstLoadIsNearlyAsQuickAsHashing() {
    new Growth(loadedBy(12, "HASH"), pressed).keeps("copies written/s");
  }

  /** In a first load nearly all writes wait for balance. They have all arrived by the last step. */
  private static Map<String, Double> loadedBy(int loaders, String placement) {
    String cluster = "--servers 12 --routers 3 --listings 0 --placement " + placement;
    return ScaleSim.run(cluster + " --seconds 1,2 --loaders " + loaders).getLast();
  }
}
