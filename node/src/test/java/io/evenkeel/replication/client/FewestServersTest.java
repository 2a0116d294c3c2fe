package io.evenkeel.replication.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FewestServersTest {
  @Test
  void readsShareAServerWhereTheyCanAndElseGoToTheirFirst() {
    var choices = List.of(List.of(1, 2, 3), List.of(4, 2, 5), List.of(6, 5, 2), List.of(7, 5, 8));

    assertThat(FewestServers.choose(choices)).containsExactly(2, 2, 2, 7);
  }

  @ParameterizedTest
  @CsvSource({"12, 20, 0.55", "288, 60, 0.7"})
  void farFewerServersAreAskedAndEachHasItsListings(int servers, int reads, double most) {
    var random = new Random(1);
    long leaders = 0;
    long asked = 0;
    for (int frame = 0; frame < 100; frame++) {
      List<List<Integer>> choices =
          Stream.generate(() -> random.ints(0, servers).distinct().limit(3).boxed().toList())
              .limit(reads)
              .toList();
      int[] chosen = FewestServers.choose(choices);
      for (int read = 0; read < reads; read++) {
        assertThat(choices.get(read)).contains(chosen[read]);
      }
      leaders += choices.stream().map(List::getFirst).distinct().count();
      asked += Arrays.stream(chosen).distinct().count();
    }

    assertThat((double) asked / leaders).isLessThan(most);
  }
}
