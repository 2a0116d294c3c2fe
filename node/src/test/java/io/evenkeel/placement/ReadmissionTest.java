package io.evenkeel.placement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadmissionTest {
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.boot(new Address("server", 1));
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(5, 1, 3, 1), node);
  private final Queue<CompletableFuture<Boolean>> counts = new ArrayDeque<>();
  private int announcements;
  private boolean claiming = true;
  private boolean following = true;

  @BeforeEach
  void createAnIndex() {
    apply(new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 0, 1));
    apply(maps.current().raising(Readmission.Back.LEVEL));
  }

  @Test
  void itEndsAtTheFirstCountThatIsLevelAndLeadersHearOfItUntilTheServerHasJoined() {
    CompletableFuture<Void> levelled = start();
    answer(false);
    counts.remove().completeExceptionally(new IllegalStateException("no root"));
    world.runFor(A_WHILE);
    assertThat(levelled).isNotDone();

    answer(true);
    assertThat(levelled).isCompleted();
    assertThat(isAnnouncing()).isTrue();

    following = false;
    assertThat(isAnnouncing()).isFalse();
  }

  @Test
  void aCountProvesNothingIfWritesWentUncheckedMeanwhile() {
    CompletableFuture<Void> levelled = start();
    claiming = false;
    world.runFor(A_WHILE);

    answer(true);
    assertThat(levelled).isNotDone();
    assertThat(counts).isEmpty();

    claiming = true;
    world.runFor(A_WHILE);
    answer(true);
    assertThat(levelled).isCompleted();
  }

  @Test
  void wordsThatStayUnevenDoNotKeepItsGroupsWithoutACopy() {
    CompletableFuture<Void> levelled = start();

    world.runFor(Readmission.LONGEST);

    assertThat(levelled).isCompleted();
    assertThat(isAnnouncing()).isFalse();
  }

  @Test
  void itWaitsForNothingWhileAnotherServerIsAway() {
    apply(new Command.MarkServer(maps.current().server(0).replica(), false));
    CompletableFuture<Void> levelled = start();
    assertThat(levelled).isNotDone();

    int other = maps.current().group(0).members().stream().mapToInt(id -> id).max().orElseThrow();
    apply(new Command.MarkServer(maps.current().server(other).replica(), false));
    world.runFor(A_WHILE);

    assertThat(levelled).isCompleted();
  }

  private CompletableFuture<Void> start() {
    var parts =
        new Readmission.Parts(
            0, () -> announcements++, () -> claiming, this::count, () -> following);
    CompletableFuture<Void> levelled = Readmission.start(node, maps, parts);
    world.runFor(A_WHILE);
    return levelled;
  }

  private CompletableFuture<Boolean> count() {
    var count = new CompletableFuture<Boolean>();
    counts.add(count);
    return count;
  }

  private void answer(boolean level) {
    counts.remove().complete(level);
    world.runFor(A_WHILE);
  }

  private boolean isAnnouncing() {
    int before = announcements;
    world.runFor(A_WHILE);
    return announcements > before;
  }

  private void apply(Command command) {
    CompletableFuture<Outcome> outcome = maps.submit(command);
    world.runFor(Duration.ofMillis(100));
    assertThat(outcome.join()).isInstanceOf(Outcome.Applied.class);
  }
}
