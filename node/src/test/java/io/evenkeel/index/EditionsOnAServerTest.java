package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One server's search indexes through a redefinition. */
class EditionsOnAServerTest {
  private static final Plan PAID = Plan.of(new Node.NumberRange("pay", 0, 99), 0);
  private static final Plan TWELVE = Plan.of(new Node.TermSet("pay", List.of("12")), 0);
  private static final Edition NEXT = new Edition(1, 2);

  @TempDir Path folder;
  private IndexedServer server;

  @BeforeEach
  void start() {
    server = new IndexedServer(folder, "{\"properties\":{\"pay\":{\"type\":\"keyword\"}}}").start();
    pay("a", "12");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private void pay(String id, String value) {
    server.write(id, ("{\"pay\":\"" + value + "\"}").getBytes(UTF_8), 0);
    server.refresh();
  }

  private void publish(String definition) {
    server.publishIndex(
        new IndexInfo(1, "jobs", definition, server.info().mappingVersion() + 1, 0));
  }

  private void begin() {
    byte[] request =
        "{\"mappings\":{\"properties\":{\"pay\":{\"type\":\"long\"}}}}".getBytes(UTF_8);
    publish(Editions.begin(server.schema(), StrictJson.object(request, "test"), 2, 0, 17));
  }

  private Build awaitBuild(Predicate<Build> condition) {
    IndexedServer.await(() -> condition.test(server.indexes().build(NEXT)));
    return server.indexes().build(NEXT);
  }

  @Test
  void aSearchUsesTheEditionOfTheMapThatItNames() {
    begin();
    pay("b", "13");
    awaitBuild(build -> build.unready() == 0 && build.listings() == 2);
    ClusterMap before = server.current();

    publish(
        Editions.end(
            server.schema(), new Redefinition.End(Redefinition.Outcome.SWITCHED, 0, 2, ""), 3));

    assertThat(server.search(IndexedServer.OWN, PAID).total()).isEqualTo(2);
    try (View old = server.indexes().open(1, before, IndexedServer.OWN)) {
      assertThat(IndexedServer.search(old, PAID).total()).isZero();
      assertThat(IndexedServer.search(old, TWELVE).total()).isOne();
    }
  }

  @Test
  void aListingThatCannotBeReadIsFoundIfItComesLateAndAgainAfterARestart() {
    begin();
    awaitBuild(build -> build.unready() == 0);

    int group = IndexedServer.groupOf("late");
    assertThat(server.indexes().position(NEXT, group)).isNotNegative();

    pay("late", "plenty");

    assertThat(awaitBuild(build -> build.failure() != null).failure()).contains("[late]");
    assertThat(server.indexes().position(NEXT, group)).isEqualTo(ServerIndexes.NOT_READY);
    server.close();
    server.start();
    assertThat(awaitBuild(build -> build.failure() != null).unready()).isOne();
    pay("late", "14");
    assertThat(awaitBuild(build -> build.unready() == 0 && build.failure() == null).listings())
        .isEqualTo(2);
  }

  @Test
  void aListingThatTheStoreHasMendedFailsNoBuildThatHasYetToHearSo() {
    pay("b", "plenty");
    begin();
    awaitBuild(build -> build.failure() != null);

    server.plant(
        new Listing(
            1,
            Hashes.of("b"),
            "b",
            "{\"pay\":\"14\"}".getBytes(UTF_8),
            2,
            false,
            9,
            1,
            1,
            Owner.of(0)));

    assertThat(server.indexes().build(NEXT).failure()).isNull();
    assertThat(server.indexes().build(NEXT).unready()).isOne();
  }

  @Test
  void aWriteThatWasCheckedBeforeItBeganMustBeCheckedAgain() {
    assertThat(server.indexes().oldestWritableMapping(server.info())).isOne();
    begin();
    assertThat(server.indexes().oldestWritableMapping(server.info())).isEqualTo(2);
  }

  /** Stops the indexer that next scans index 1, until the result is completed. */
  private CompletableFuture<Void> stickAfter(Runnable cause) {
    var stuck = new CompletableFuture<Void>();
    var freed = new CompletableFuture<Void>();
    server.beforeScan =
        indexId -> {
          if (indexId == 1 && stuck.complete(null)) {
            freed.join();
          }
        };
    cause.run();
    stuck.join();
    return freed;
  }

  @Test
  void aNewIndexStartsWhileACancelledEditionHasYetToStop() {
    CompletableFuture<Void> freed = stickAfter(this::begin);
    try {
      var cancelled = new Redefinition.End(Redefinition.Outcome.CANCELLED, 0, 0, "");
      publish(Editions.end(server.schema(), cancelled, 3));

      server.addIndex(IndexedServer.indexInfo(2, "{}"));

      server.refresh();
      assertThat(server.search(IndexedServer.OWN, PAID).total()).isZero();
    } finally {
      freed.complete(null);
    }
  }

  @Test
  void entriesWithNothingForAnIndexStaySearchableWhileItsNextEditWaits() {
    int group = IndexedServer.groupOf("a");
    Feed feed = server.indexes().feed(Edition.searched(server.info()));
    byte[] source = "{\"pay\":\"13\"}".getBytes(UTF_8);
    long indexed = server.position(group);
    CompletableFuture<Void> freed =
        stickAfter(() -> feed.reset((group + 1) % IndexedServer.GROUPS));
    try {
      for (int edit = 0; edit < 2; edit++) {
        server.commitNothing(group);
        server.commitNothing(group);
        server.write("a", source, 0);
      }

      assertThat(server.indexes().readyPosition(group)).isEqualTo(indexed + 2);
      assertThat(feed.reached(group, indexed + 3)).isEqualTo(indexed + 5);
      assertThat(feed.reached(group, indexed + 5)).isEqualTo(indexed + 5);
      assertThat(feed.reached(group, indexed - 1)).isEqualTo(indexed - 1);
      assertThat(feed.reached(group, ServerIndexes.NOT_READY)).isEqualTo(ServerIndexes.NOT_READY);
    } finally {
      freed.complete(null);
    }
  }

  @Test
  void anEditionThatIsBuiltFarBehindHoldsUpNoWriteAndIsNotSwitchedTo() {
    begin();
    awaitBuild(build -> build.unready() == 0);
    int group = IndexedServer.groupOf("b");
    Feed next = server.indexes().feed(NEXT);
    CompletableFuture<Void> freed =
        stickAfter(() -> next.reset((group + 1) % IndexedServer.GROUPS));
    try {
      pay("b", "13");
      long written = server.index().searchablePosition(group);

      server.skip(Duration.ofSeconds(4));

      assertThat(server.indexes().readyPosition(group)).isEqualTo(written);
      IndexedServer.await(server.indexes()::keepsUp);
      assertThat(server.indexes().build(NEXT).unready()).isOne();
    } finally {
      freed.complete(null);
    }
  }

  @Test
  void anIndexIsPartialWhileNoServerThatAnswersHasIndexedSomeGroup() {
    CompletableFuture<Void> freed = stickAfter(() -> server.indexes().reset(2));
    try {
      Unsearchable own = server.indexes().unsearchable();

      assertThat(own.partialIndexes(server.current(), List.of(1))).isEmpty();
      assertThat(own.servers(server.current())).containsExactly("server-0");
      List<String> partial = own.partialIndexes(server.current(), List.of(1, 2));
      assertThat(partial).containsExactly("jobs");
      assertThat(Health.of(server.current(), 3).withPartialIndexes(partial).status())
          .isEqualTo(Health.Status.RED);
    } finally {
      freed.complete(null);
    }
    server.refresh();
    assertThat(server.indexes().unsearchable()).isEqualTo(Unsearchable.NONE);
  }

  @Test
  void aDiskWithoutRoomForASecondIndexFailsIt() {
    ClusterMap map = server.current();
    Feed searched = server.indexes().feed(new Edition(1, 0));

    assertThat(Build.of(searched, searched, 0, map, 1 << 20).failure()).isNull();
    assertThat(Build.of(searched, searched, 0, map, 10).failure()).contains("too little room");
  }
}
