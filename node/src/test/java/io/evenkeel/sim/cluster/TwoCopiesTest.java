package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups of two keep searches complete when one server falls silent during edits. */
class TwoCopiesTest {
  private static final int LISTINGS = 60;

  /**
   * @param applies whether its leaders hear that it has applied the edits
   * @param stallMillis of a stall just before, which lengthens its leases
   * @param firstMillis from the freeze to the first search
   */
  @ParameterizedTest
  @CsvSource({"false, 1500, 0", "false, 1500, 2500", "true, 1500, 3000", "true, 0, 2200"})
  void searchesAreCompleteWhileAServerIsFrozen(boolean applies, int stallMillis, int firstMillis) {
    Words.story(
            new SimCluster.Shape(3, 3, 1, 6, 2, 2),
            words -> {
              BackupScript run = words.run();
              words.write(range(0, LISTINGS), _ -> "cook");
              words.refresh();
              ServerProcess frozen = words.servers().getFirst();
              frozen.node.pause();
              run.world.runFor(Duration.ofMillis(stallMillis));
              frozen.node.resume();
              run.pass(1);

              loseReports(run, frozen.address, applies);
              var _ = run.send(0, Caller.LOCAL, "POST /a/_bulk " + edits());
              run.world.runFor(Duration.ofMillis(200));
              frozen.node.pause();
              run.world.runFor(Duration.ofMillis(firstMillis));
              List<Supplier<Answer>> searches = new ArrayList<>();
              for (int search = 0; search < 40; search++) {
                searches.add(run.send(search % 2, Caller.LOCAL, "GET /a/_count"));
                run.world.runFor(Duration.ofMillis(250));
              }

              assertThat(searches.stream().map(Supplier::get))
                  .allSatisfy(
                      answer -> {
                        assertThat(answer.json().at("/_shards/failed").asInt(-1)).isZero();
                        assertThat(answer.json().path("count").asInt()).isEqualTo(LISTINGS);
                      });
              run.world.filter((_, _, _) -> false);
              frozen.node.resume();
            })
        .run();
  }

  private static String edits() {
    return range(0, LISTINGS)
        .mapToObj("{'index': {'_id': '%d'}}\n{'title': 'cook'}\n"::formatted)
        .collect(joining());
  }

  /** Its leaders hear that it has synced the next entry, or applied it too, and then no more. */
  private static void loseReports(BackupScript run, Address follower, boolean applies) {
    Map<Integer, Long> edits = new HashMap<>();
    run.world.filter(
        (from, to, message) -> {
          if (to.equals(follower) && message instanceof Append sent && !sent.entries().isEmpty()) {
            edits.putIfAbsent(sent.group(), sent.previous().position() + 1);
          }
          if (!from.equals(follower) || !(message instanceof Progress report)) {
            return false;
          }
          long edit = edits.getOrDefault(report.group(), Long.MAX_VALUE);
          return applies
              ? report.echo() != null && report.echo().known() >= edit
              : report.applied() >= edit;
        });
  }
}
