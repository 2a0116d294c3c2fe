package io.evenkeel.statistics;

import io.evenkeel.index.Counters;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** For servers whose made-up listings are all in the first of their groups. */
final class MockShares {
  private MockShares() {}

  /** The servers whose listings that one counts. */
  static IntStream countedBy(int server, Counters counters) {
    return IntStream.range(0, counters.map().servers().size())
        .filter(
            owner -> {
              int group = counters.map().groupsOf(owner).getFirst().id();
              return counters
                  .sharesOf(server, List.of(group))
                  .getOrDefault(group, Set.of())
                  .contains(owner);
            });
  }
}
