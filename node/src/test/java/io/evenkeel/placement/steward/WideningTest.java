package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.WithTrios;
import io.evenkeel.placement.steward.SwapSearch.Word;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A word is written to the listings that the first few servers of a cluster of trios serve. */
@WithTrios
class WideningTest {
  private static final long WORD = 1;

  @ParameterizedTest
  @CsvSource({"27,1", "36,1", "48,5", "72,7", "288,29", "288,60"})
  void membersChangeUntilTheWordCanBeLevel(int servers, int written) {
    var world = new SimWorld(1);
    SimNode node = world.boot(new Address("a", 1));
    ClusterMap first = FirstAssignment.example(servers, 4 * servers, 3, 1);
    var maps = new LocalCoordinator(first, node);
    var regrouping = new Regrouping(node, some -> completedFuture(some), maps::apply);
    var byGroup = new TreeMap<Integer, Integer>();
    for (int server = 0; server < written; server++) {
      first.groupsOf(server).forEach(group -> byGroup.merge(group.id(), 100, Integer::sum));
    }
    var word = new Word(byGroup, (int) (1.29 * 1_200 * written / servers), List.of());
    assertThat(leftOver(word, first)).isPositive();

    for (int second = 0; second < 100 && leftOver(word, maps.current()) > 0; second++) {
      regrouping.see(Map.of(WORD, word), maps.current());
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(leftOver(word, maps.current())).isZero();
    assertThat(maps.current().groups())
        .allMatch(group -> group.members().stream().map(id -> id % 3).distinct().count() == 3);
    assertThat(seats(maps.current())).isEqualTo(seats(first));
  }

  private static long leftOver(Word word, ClusterMap map) {
    return word.over(map.groups().stream().map(Group::members).toList()).leftOver();
  }

  private static List<Integer> seats(ClusterMap map) {
    return map.groups().stream().flatMap(group -> group.members().stream()).sorted().toList();
  }
}
