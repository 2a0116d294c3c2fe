package io.evenkeel.placement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Publications;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimWorld;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UncheckedWordsTest {
  private final LocalCoordinator maps =
      new LocalCoordinator(
          FirstAssignment.example(5, 1, 3, 1), new SimWorld(1).boot(new Address("a", 1)));
  private final Counts counts = new Counts();
  private final UncheckedWords words = new UncheckedWords(counts, maps);
  private final int member = maps.current().group(0).members().getLast();

  @BeforeEach
  void startLevel() {
    assertThat(problem()).isEmpty();
    apply(new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 0, 1));
  }

  @Test
  void nothingIsCountedWhileClaimsGoOn() {
    List<Integer> members = maps.current().group(0).members();
    assertThat(problem()).isEmpty();
    apply(new Command.SetMembers(0, members, members.reversed()));
    assertThat(problem()).isEmpty();

    assertThat(counts.taken).isZero();
  }

  @Test
  void aDrainChangesTheMeansSoTheWordsAreCountedUntilTheyAreLevel() {
    apply(new Command.Drain(member));

    counts.most = 131;
    assertThat(problem()).get().asString().contains("nurse in [jobs]");
    counts.most = 130;
    assertThat(problem()).isEmpty();

    assertThat(problem()).isEmpty();
    assertThat(counts.taken).isEqualTo(2);
  }

  @Test
  void aPinnedWordIsCountedUntilItIsLevel() {
    apply(new Command.ChangePins(List.of("nurse"), List.of()));

    counts.most = 131;
    assertThat(problem()).get().asString().contains("nurse in [jobs]");
    counts.most = 130;
    assertThat(problem()).isEmpty();
  }

  @Test
  void afterALossTheWordsAreCountedUntilTheyAreLevel() {
    apply(new Command.DeclareLost(member));

    counts.most = 131;
    assertThat(problem()).get().asString().contains("nurse in [jobs]");
    counts.most = 130;
    counts.missing = List.of(maps.current().server((member + 1) % 5).name());
    assertThat(problem()).get().asString().contains("yet to be counted");
    counts.missing = List.of();
    assertThat(problem()).isEmpty();

    assertThat(problem()).isEmpty();
    assertThat(counts.taken).isEqualTo(3);
  }

  @Test
  void anOutageThatEndedBeforeHealthWasAskedIsNotMissed() {
    Replica run = maps.current().server(member).replica();
    apply(new Command.MarkServer(run, false));
    apply(new Command.MarkServer(run, true));
    apply(new Command.Filled(run));
    counts.most = 131;

    assertThat(problem()).isPresent();
  }

  @Test
  void aGroupThatLacksACopyIsACauseThoughNoServerHasChanged() {
    ClusterMap before = maps.current();
    Group group = before.group(0);
    int evicted =
        group.members().stream().filter(id -> id != group.leader()).findAny().orElseThrow();
    List<Replica> rest = group.inSync().stream().filter(run -> run.server() != evicted).toList();
    apply(new Command.ChangeGroup(0, group.epoch(), group.leader(), rest, false));
    counts.most = 131;

    assertThat(maps.current().serversChangedSince(before)).isEmpty();
    assertThat(problem()).isPresent();
  }

  @Test
  void aCountForAnEarlierMapEndsNoLaterDoubt() {
    apply(new Command.DeclareLost(member));
    ClusterMap earlier = maps.current();
    apply(new Command.MarkServer(earlier.server((member + 1) % 5).replica(), false));
    assertThat(words.problem(earlier).join()).isEmpty();
    counts.most = 131;

    assertThat(problem()).isPresent();
  }

  @Test
  void aRouterThatStartsLaterCountsForItself() {
    counts.most = 131;

    assertThat(new UncheckedWords(counts, maps).problem(maps.current()).join()).isPresent();
  }

  @Test
  void aCountHoldsOnlyOnceSearchesNameItsMap() {
    var large =
        new LocalCoordinator(
            FirstAssignment.example(250, 1, 3, 1), new SimWorld(1).boot(new Address("a", 1)));
    large.apply(new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 0, 1));

    assertThat(new UncheckedWords(counts, large).problem(large.current()).join()).isEmpty();

    assertThat(System.nanoTime() - counts.takenAtNanos)
        .isGreaterThanOrEqualTo(Publications.namedAfter(250).toNanos());
  }

  private Optional<String> problem() {
    return words.problem(maps.current()).join();
  }

  private void apply(Command command) {
    assertThat(maps.apply(command)).isInstanceOf(Outcome.Applied.class);
  }

  /** Reports one word, whose mean is 100. */
  private static final class Counts implements Supplier<CompletableFuture<Balance>> {
    volatile int most = 100;
    volatile List<String> missing = List.of();
    volatile long takenAtNanos;
    int taken;

    @Override
    public synchronized CompletableFuture<Balance> get() {
      taken++;
      takenAtNanos = System.nanoTime();
      var word = new Balance.Word("jobs", "nurse", 100, most, "any", false);
      return completedFuture(new Balance(1, 1, 0, 0, List.of(word), List.of(), missing, List.of()));
    }
  }
}
