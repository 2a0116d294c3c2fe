package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** An owner that would finish at 100, and neighbours of which some have queues. */
class ScheduleTest {
  private static final int OWNER = 3;

  private final ClusterMap map = FirstAssignment.example(72, 4 * 72, 3, 1);
  private final List<Share> shares =
      map.groupsOf(OWNER).stream().map(group -> new Share(group.id(), OWNER)).toList();
  private final List<Integer> oneGroup = map.groupsOf(OWNER).getFirst().members();

  @Test
  void oneGroupOfMembersWithQueuesDoesNotKeepTheOwnerAtWork() {
    assertThat(relieve(oneGroup::contains, 60)).extracting(Cover::share).isEqualTo(shares);
  }

  @Test
  void unlessTheyWouldFinishAfterIt() {
    assertThat(relieve(oneGroup::contains, 98)).isEmpty();
  }

  @Test
  void serversWithQueuesNeverGetMoreWorkThanTheOwnerIsSaved() {
    assertThat(relieve(_ -> true, 40)).isEmpty();
  }

  private List<Cover> relieve(IntPredicate queued, double queue) {
    var schedule =
        new Schedule(
            CoverCost.USUAL, id -> id == OWNER ? 100 : queued.test(id) ? queue : 10, _ -> 10);
    return schedule.relieve(map, shares, _ -> true, queued.negate(), 90);
  }
}
