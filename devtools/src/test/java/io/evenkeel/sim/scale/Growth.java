package io.evenkeel.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;

/** The figures of two steps that differ in one way, by a factor of four or more. */
record Growth(Map<String, Double> less, Map<String, Double> more) {
  /** Leaves room for what levels off, such as a server's neighbours, of which it has up to 24. */
  private static final double ALLOWED = 1.5;

  private static final List<String> UNITS = List.of("messages/s", "kB/s", "cpu-ms/s");

  void sparesTheMeanServer() {
    UNITS.forEach(unit -> spares("server " + unit));
  }

  void sparesTheBusiestServer() {
    UNITS.forEach(unit -> spares("server most-" + unit));
  }

  void spares(String figure) {
    assertThat(more.get(figure)).as(figure).isLessThan(ALLOWED * less.get(figure));
  }

  /** Low counts prove nothing unless the work was done. */
  Growth atRate(String requests, double least) {
    for (var step : List.of(less, more)) {
      assertThat(step.get(requests + " good/s")).as(requests).isGreaterThan(least);
      assertThat(step.get("map wrongly-evicted")).as("evictions").isZero();
    }
    return this;
  }

  void keeps(String figure) {
    assertThat(more.get(figure)).as(figure).isGreaterThan(0.8 * less.get(figure));
  }
}
