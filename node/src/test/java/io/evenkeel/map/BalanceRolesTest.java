package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server counts for as commands take it through its states. */
class BalanceRolesTest {
  private static final int NEW = 3;

  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), () -> 0);

  @BeforeEach
  void addAServer() {
    apply(maps.current().raising(FeatureLevel.NEWEST));
    apply(new Command.RegisterServer("new", new Address("new", 1), "new", "new", 7));
  }

  @Test
  void aServerEntersTheMeansWithItsFirstGroupAndFillsFromThen() {
    apply(new Command.Filled(server(NEW).replica()));
    assertThat(roles().of(NEW)).isEqualTo(Role.IDLE);

    replace(0);

    assertThat(roles().sharing()).containsExactly(1, 2, NEW);
    assertThat(roles().filling()).containsExactly(NEW);
  }

  @Test
  void oneThatHasLostItsSeatsIsInTheMaximaUntilItsListingsHaveGone() {
    replace(0);
    assertThat(roles().of(0)).isEqualTo(Role.LEAVING);

    apply(new Command.DropOwner(0, group().epoch(), 0, 0, maps.current().version()));

    assertThat(roles().of(0)).isEqualTo(Role.IDLE);
  }

  @Test
  void aDrainingOneIsGivenListingsOnlyIfNoOtherIs() {
    apply(new Command.Drain(0));

    assertThat(roles().of(0)).isEqualTo(Role.LEAVING);
    assertThat(BalanceRoles.takers(maps.current(), List.of(0, 1))).containsExactly(1);
    assertThat(BalanceRoles.takers(maps.current(), List.of(0))).containsExactly(0);
  }

  @Test
  void oneThatIsAwayCountsForNothingAndKeepsItsDrainWhenItIsGone() {
    apply(new Command.MarkServer(server(0).replica(), false));
    assertThat(roles().counted()).containsExactly(1, 2);

    apply(new Command.Drain(0));
    apply(new Command.DeclareLost(0));

    assertThat(server(0).drained()).isTrue();
  }

  @Test
  void aLateTakeoverDoesNotEndALaterReturn() {
    int back = group().inSync().getLast().server();
    leaveAndReturn();
    var late = new Command.TakeOver(back, server(back).returnedAt());
    leaveAndReturn();

    assertThat(maps.apply(late)).isNotInstanceOf(Outcome.Applied.class);
    assertThat(maps.current().isCovered(back, group())).isTrue();

    apply(new Command.TakeOver(back, server(back).returnedAt()));
    assertThat(maps.current().isCovered(back, group())).isFalse();
  }

  private void leaveAndReturn() {
    List<Replica> all = group().inSync();
    for (List<Replica> inSync : List.of(all.subList(0, 2), all)) {
      apply(new Command.ChangeGroup(0, group().epoch(), all.getFirst().server(), inSync, false));
    }
  }

  private void replace(int leaver) {
    var members = new ArrayList<>(group().members());
    members.set(members.indexOf(leaver), NEW);
    apply(new Command.SetMembers(0, group().members(), members));
  }

  private BalanceRoles roles() {
    return new BalanceRoles(maps.current());
  }

  private Group group() {
    return maps.current().group(0);
  }

  private ServerInfo server(int id) {
    return maps.current().server(id);
  }

  private void apply(Command command) {
    assertThat(maps.apply(command)).as("%s", command).isInstanceOf(Outcome.Applied.class);
  }
}
