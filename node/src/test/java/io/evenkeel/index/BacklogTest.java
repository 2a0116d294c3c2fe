package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Owner;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int LIMIT = 1_000_000;

  private final Backlog.Room room = new Backlog.Room(LIMIT);
  private final List<Backlog> backlogs =
      Stream.generate(() -> new Backlog(room)).limit(20).toList();

  @Test
  void manyIndexesThatFallBehindShareOneRoom() {
    backlogs.forEach(backlog -> fill(backlog, 200));

    assertThat(backlogs.stream().mapToLong(Backlog::bytes).sum()).isLessThan(3 * LIMIT);
  }

  @Test
  void oneIndexThatFallsBehindCostsAnotherNothing() {
    fill(backlogs.getFirst(), 200);
    fill(backlogs.getLast(), 80);

    assertThat(backlogs.getFirst().heard(0).resets()).isGreaterThan(1);
    assertThat(backlogs.getLast().heard(0).resets()).isOne();
  }

  private static void fill(Backlog backlog, int listings) {
    backlog.reset(0);
    for (int n = 1; n <= listings; n++) {
      var listing = new Listing(1, n, "id", new byte[10_000], 1, false, n, 1, 1, Owner.of(0));
      backlog.add(0, new LogPoint(1, n), List.of(new Change(null, listing)), 0);
    }
  }
}
