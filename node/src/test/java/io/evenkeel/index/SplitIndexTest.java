package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A split rewrites nothing in the index, and every share still has exactly its own listings. */
class SplitIndexTest extends OneIndexedServer {
  @Test
  void bothHalvesAndTheWholeAreAnsweredAtOnceAndThroughoutTheirAudits() {
    server.start();
    writeAtRandom(new Random(1), 2 * FOLDED);
    server.fold();
    writeAtRandom(new Random(2), 100);
    server.refresh();
    server.takeWholeScans();
    ClusterMap whole = server.current();

    for (int split = 0; split < 2 * IndexedServer.GROUPS; split++) {
      server.split();
      var audits = new AtomicInteger();
      IndexedServer.await(
          () -> {
            assertSharesAgree(server.current());
            assertSharesAgree(whole);
            return audits.addAndGet(server.takeWholeScans()) == 2;
          });
    }
    server.refresh();
    assertThat(server.takeWholeScans()).isZero();
  }

  @Test
  void aSplitMendsAnIndexThatWasWrong() {
    server.start();
    writeMany(FOLDED, "nurse");
    makeTheIndexWrong();

    for (int split = 0; split < IndexedServer.GROUPS; split++) {
      server.split();
    }

    IndexedServer.await(() -> catchThrowable(() -> assertSharesAgree(server.current())) == null);
  }

  @Test
  void aListingStaysWhenTheOtherHalfForgetsAStrayCopyOfIt() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.split();
    IndexedServer.await(() -> server.takeWholeScans() > 0);
    server.fold(); // By then both halves are audited, which would hide the loss.
    server.live().stream()
        .filter(each -> server.holderOf(each.id()) == IndexedServer.GROUPS)
        .forEach(each -> server.forgetStray(0, each.id()));
    IndexedServer.await(() -> server.index().searchablePosition(0) == server.position(0));
    server.refresh();

    assertSharesAgree(server.current());
  }

  @Test
  void eachHalfPublishesItsOwnPartOfABatchOfMoves() {
    server.start();
    writeMany(FOLDED, "nurse");
    Map<String, Integer> targets =
        server.live().stream()
            .filter(each -> server.holderOf(each.id()) == 0)
            .collect(Collectors.toMap(each -> each.id(), _ -> 1));
    server.move(0, targets);
    server.fold();

    server.split();
    server.publishNextGeneration(IndexedServer.GROUPS);

    assertSharesAgree(server.current());
  }

  @Test
  void aHalfThatIsHandedOverTakesOnlyItsOwnListings() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.split();

    server.replaceGroup(0, List.of(), 0);
    server.refresh();

    assertSharesAgree(server.current());
    assertThat((long) server.index().readServed(ServedListings::count))
        .isEqualTo(server.live().stream().filter(each -> each.owner().server() == 0).count());
  }

  @Test
  void aGroupThatWasDroppedDoesNotAnswerForAHalfOfIt() {
    server.start();
    server.replaceGroup(0, List.of(), 0);
    server.refresh();

    server.splitElsewhere();

    try (View view =
        server.index().open(server.current(), List.of(new Share(IndexedServer.GROUPS, 0)))) {
      assertThat(view.refused()).containsExactly(IndexedServer.GROUPS);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void splitsMayComeAtAnyMomentOfWritesFoldsAndRestarts(long seed) {
    var random = new Random(seed);
    server.start();
    for (int split = 0; split < 2 * IndexedServer.GROUPS; split++) {
      writeAtRandom(random, random.nextInt(FOLDED / 2));
      int moment = random.nextInt(4);
      if (moment == 0) {
        server.fold();
      } else if (moment == 1) {
        server.close();
        server.start(); // The group may still be waiting to be compared.
      } else if (moment == 2) {
        server.close();
      }
      server.split();
      writeAtRandom(random, random.nextInt(50));
      if (moment == 2) {
        server.start();
      }
      server.skip(Duration.ofSeconds(10));
      server.refresh();
      assertSharesAgree(server.current());
    }
  }

  private void writeAtRandom(Random random, int count) {
    for (int i = 0; i < count; i++) {
      server.write(
          "id" + random.nextInt(2 * FOLDED),
          random.nextInt(5) == 0 ? null : source("cook"),
          random.nextInt(3));
    }
  }

  private void assertSharesAgree(ClusterMap asOf) {
    Map<Share, List<String>> stored =
        server.live().stream()
            .collect(
                Collectors.groupingBy(
                    each -> {
                      Group group = asOf.groupOf(each.hash());
                      return new Share(group.id(), each.owner().at(group.generation()));
                    },
                    Collectors.mapping(
                        each -> each.id() + "#" + each.seqNo(), Collectors.toList())));
    for (Group group : asOf.groups()) {
      for (int owner : IndexedServer.SERVERS) {
        var share = new Share(group.id(), owner);
        try (View view = server.index().open(asOf, List.of(share))) {
          assertThat(view.refused()).isEmpty();
          assertThat(
                  IndexedServer.search(view, Plan.of(Node.ALL, 10_000)).hits().stream()
                      .map((Hit hit) -> hit.id() + "#" + hit.seqNo())
                      .sorted())
              .as("%s", share)
              .isEqualTo(stored.getOrDefault(share, List.of()).stream().sorted().toList());
        }
      }
    }
  }
}
