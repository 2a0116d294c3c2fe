package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.FeatureLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cover whose bases are on disk waits for them, but not on a search thread. */
final class PagedOutCoversTest {
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final int OWNER = 0;

  private final FanOutRig rig = new FanOutRig(1, 3, 0);

  @BeforeEach
  void killTheOwner() {
    rig.servers.get(OWNER).crash(false);
  }

  @Test
  void itIsAnsweredOnceTheyAreInMemory() {
    var reading = new CompletableFuture<Void>();
    rig.pagingIn.put(1, reading);
    rig.pagingIn.put(2, reading);

    var answer = rig.begin(rig.shares());
    assertThat(rig.world.runUntil(answer::isDone, Duration.ofMillis(500))).isFalse();
    rig.pagingIn.clear();
    reading.complete(null);

    assertThat(rig.world.runUntil(answer::isDone, LIMIT)).isTrue();
    rig.assertComplete(answer.join());
  }

  @Test
  void anotherMemberCoversMeanwhile() {
    rig.pagingIn.put(1, new CompletableFuture<>());

    rig.assertComplete(rig.search(LIMIT));
  }

  @Test
  void anotherMemberCoversIfTheyCannotBeRead() {
    rig.pagingIn.put(1, CompletableFuture.failedFuture(new IOException("damaged")));

    rig.assertComplete(rig.search(LIMIT));
  }

  @Test
  void aServerThatCannotReadThemStillAnswersForItsOwnShares() {
    rig.pagingIn.put(1, CompletableFuture.failedFuture(new IOException("no room")));
    rig.pagingIn.put(2, CompletableFuture.failedFuture(new IOException("no room")));
    rig.search(Duration.ofSeconds(20)); // Covers now travel with their own shares.

    Answer answer = rig.search(Duration.ofSeconds(20));

    rig.assertExactlyOnce(answer);
    assertThat(answer.coverage().missing()).containsOnly(OWNER);
  }

  /** The two that are left hold leases, and their indexes are level. */
  @Test
  void soItDoesOnceTheOwnerIsEvicted() {
    for (Group group : rig.map.groups()) {
      List<Replica> left = group.inSync().stream().filter(each -> each.server() != OWNER).toList();
      rig.maps.apply(
          new Command.ChangeGroup(
              group.id(), group.epoch(), left.getFirst().server(), left, false));
    }
    rig.router.level().raise(FeatureLevel.NEWEST);
    rig.indexId = rig.maps.current().version() + 1; // A lower one would pass for deleted.
    for (int server : List.of(1, 2)) {
      rig.laggingServers.add(server);
      rig.pagingIn.put(server, CompletableFuture.failedFuture(new IOException("no room")));
    }

    for (int search = 0; search < 2; search++) {
      Answer answer = rig.search(Duration.ofSeconds(20));

      rig.assertExactlyOnce(answer);
      assertThat(answer.coverage().missing()).containsOnly(OWNER);
    }
  }
}
