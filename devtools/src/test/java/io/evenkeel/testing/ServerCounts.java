package io.evenkeel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * How many of a query's matches in the index {@code jobs} some servers serve. Listings move in a
 * green cluster too, so counts from different searches need not add up.
 */
public record ServerCounts(TestCluster cluster, List<String> servers, String query) {
  private record Reading(long mapVersion, List<Integer> counts) {}

  /** Each server's count, each at a moment of its own. */
  public List<Integer> inTurn() {
    return servers.stream().map(this::on).toList();
  }

  /** The servers' total, in one search and so at one moment. */
  public int together() {
    return on(String.join(",", servers));
  }

  /** The sum of the servers' own counts, once two rounds of them show that nothing moved. */
  public int sumAtRest() {
    var last = new AtomicReference<>(read());
    boolean rested =
        Wait.until(
            Duration.ofMinutes(2),
            () -> {
              Reading next = read();
              return next.equals(last.getAndSet(next));
            });
    assertThat(rested).as("listings stop moving").isTrue();
    return last.get().counts().stream().mapToInt(each -> each).sum();
  }

  /** The count of that server, or of several that are joined by commas. */
  public int on(String server) {
    String path = "/jobs/_count?allow_partial_search_results=false&preference=_only_nodes:";
    return cluster.send("POST", path + server, query).orThrow().json().required("count").asInt();
  }

  private Reading read() {
    List<Integer> counts = inTurn();
    var status = cluster.send("GET", "/_evenkeel/status", "").orThrow().json();
    return new Reading(status.required("map_version").asLong(), counts);
  }
}
