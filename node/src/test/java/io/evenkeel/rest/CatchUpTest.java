package io.evenkeel.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Outcome;
import io.evenkeel.tree.RollCall;
import io.evenkeel.vitals.Joiner;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A router of three servers, which no coordinator answers. */
class CatchUpTest {
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), () -> 0);
  private final long version = maps.current().version();

  @Test
  void allTheServersConfirmTheMap() {
    assertThat(latest(new RollCall(Set.of(0, 1, 2), version)).join()).isSameAs(maps.current());
  }

  @Test
  void mostOfThemDoNot() {
    assertThatThrownBy(latest(new RollCall(Set.of(0, 1), version))::join)
        .hasMessageContaining("may lack a change");
  }

  @Test
  void norDoesOneWhoseMapTakesTheOthersToBeDown() {
    for (int server = 1; server <= 2; server++) {
      maps.apply(new Command.MarkServer(maps.current().server(server).replica(), false));
    }

    assertThatThrownBy(latest(new RollCall(Set.of(0), version))::join)
        .hasMessageContaining("may lack a change");
  }

  @Test
  void norDoTwoThatAreCutOffWithTheRouterWhileTheThirdReturns() {
    maps.apply(new Command.MarkServer(maps.current().server(2).replica(), false));
    ClusterMap old = maps.current();
    var beyondTheCut = new LocalCoordinator(old, () -> 0);
    for (int server = 2; server >= 0; server--) {
      beyondTheCut.apply(new Command.MarkServer(old.server(server).replica(), server == 2));
    }
    beyondTheCut.apply(new Command.CreateIndex("jobs", "{}", 0, 1));
    assertThat(beyondTheCut.current().indexes()).hasSize(1);

    var lacksTheIndex =
        latest(new RollCall(Set.of(0, 1), old.version()))
            .handle((map, refusal) -> refusal == null && map.indexes().isEmpty());

    assertThat(lacksTheIndex.join()).as("whether an old map is confirmed").isFalse();
  }

  @Test
  void twoConfirmItOnceTheThirdIsEvicted() {
    evictTheThird();

    assertThat(latest(new RollCall(Set.of(0, 1), version)).join()).isSameAs(maps.current());
  }

  @Test
  void butNotWhileItMayHaveRejoined() {
    evictTheThird();

    assertThatThrownBy(latest(new RollCall(Set.of(0, 1), version, List.of(new Joiner(2))))::join)
        .hasMessageContaining("may lack a change");
  }

  @Test
  void aNewerMapThatTheyNameMustArrive() {
    assertThatThrownBy(latest(new RollCall(Set.of(0, 1, 2), version + 1))::join)
        .hasMessageContaining("may lack a change");

    maps.apply(new Command.CreateIndex("jobs", "{}", 0, 1));
    assertThat(latest(new RollCall(Set.of(0, 1, 2), version + 1)).join().indexes()).hasSize(1);
  }

  private void evictTheThird() {
    Group group = maps.current().group(0);
    var others = group.inSync().stream().filter(replica -> replica.server() != 2).toList();
    maps.apply(new Command.MarkServer(maps.current().server(2).replica(), false));
    maps.apply(new Command.ChangeGroup(0, group.epoch(), 0, others, false));
  }

  private CompletableFuture<ClusterMap> latest(RollCall roll) {
    return new CatchUp(
            maps,
            (_, _) -> completedFuture(new Outcome.Unknown()),
            () -> true,
            () -> completedFuture(roll))
        .latest();
  }
}
