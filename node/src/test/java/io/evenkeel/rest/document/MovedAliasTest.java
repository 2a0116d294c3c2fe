package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Json;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.Replanning;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The alias "jobs" has gone from "old" to "new", and the router has yet to hear so. */
class MovedAliasTest {
  private static final String ALIAS = "{\"jobs\": {}}";

  private final List<String> applied = new ArrayList<>();
  private final List<Integer> appliedVersions = new ArrayList<>();
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> ReadResult.ABSENT);
  private Runnable afterAWrite = () -> {};

  @BeforeEach
  void createIndexes() {
    cluster.createIndex("old", ALIAS);
    cluster.createIndex("new", "{}");
    cluster.createIndex("other", "{}");
  }

  @Test
  void aListingWithANewFieldFollowsTheAliasAndLeavesTheOldMappingAlone() {
    moveAlias();

    cluster.apply(List.of(put("jobs", "{\"pay\":1}")));

    assertThat(applied).containsExactly("new {\"pay\":1}");
    assertThat(cluster.index("old").definition()).doesNotContain("pay");
  }

  @ParameterizedTest
  @CsvSource({"false, 201", "true, 429"})
  void theIndexThatTheAliasLeftDuringTheWaitForAFieldIsAsked(boolean writtenLater, int status) {
    cluster.onCoordinating(
        () -> {
          cluster.onCoordinating(() -> {});
          if (writtenLater) {
            cluster.writeLater("old", "1");
          }
          moveAlias();
        });

    assertThat(cluster.apply(List.of(put("jobs", "{\"a\":1}"))).getFirst().status())
        .isEqualTo(status);
    assertThat(cluster.asked()).contains(Condition.MOVED);
    assertThat(applied).isEqualTo(writtenLater ? List.of() : List.of("new {\"a\":1}"));
  }

  @Test
  void aBulkOfTwoNamesDoesNotCreateTheIndexThatTheAliasHasJustLeft() {
    afterAWrite =
        () -> {
          afterAWrite = () -> {};
          moveAlias();
          cluster.deleteIndex("old");
        };

    cluster.apply(List.of(put("other", "{}"), put("jobs", "{}")));

    assertThat(applied).containsExactly("other {}", "new {}");
    assertThat(cluster.map().indexes()).extracting(IndexInfo::name).doesNotContain("old");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "6000, false", "1, true", "6000, true"})
  void aWriteThatFollowsTheAliasGivesWayToALaterOneInTheOldIndex(
      int writesBefore, boolean deleted) {
    cluster.writeLater("old", "1");
    moveAlias();
    if (deleted) {
      cluster.deleteIndex("old");
    }
    Bytes body = Bytes.of("{ }".getBytes(UTF_8));
    var other = new Action(Action.Type.INDEX, "jobs", "2", Condition.NONE, body, 0);
    var actions = new ArrayList<>(Collections.nCopies(writesBefore, other));
    actions.add(put("jobs", "{}"));

    List<ActionResult> results = cluster.apply(actions);

    assertThat(results.getLast().status()).isEqualTo(429);
    assertThat(applied).hasSize(writesBefore).containsOnly("new { }");
  }

  @Test
  void soDoesOneWhoseRouterHeardOfTheMoveBeforeItBegan() {
    cluster.writeLater("old", "1");
    moveAlias();
    cluster.resumeRouter();

    assertThat(cluster.apply(List.of(put("jobs", "{}"))).getFirst().status()).isEqualTo(429);
    assertThat(applied).isEmpty();
  }

  @Test
  void soDoesOneThatBeginsLongAfterIt() {
    cluster.writeLater("old", "1");
    moveAlias();
    cluster.resumeRouter();
    for (int second = 0; second < 60; second++) {
      cluster.later();
      cluster.createIndex("index" + second, "{}");
    }

    assertThat(cluster.apply(List.of(put("jobs", "{}"))).getFirst().status()).isEqualTo(429);
    assertThat(applied).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"next", "old", "jobs"})
  void aDeletionCountsAsALaterWriteIfTheNameIsThenGivenToANewIndex(String successor) {
    cluster.deleteIndex("old");
    cluster.createIndexUnseen(successor, successor.equals("jobs") ? "{}" : ALIAS);

    assertThat(cluster.apply(List.of(put("jobs", "{}"))).getFirst().status()).isEqualTo(429);
    assertThat(applied).isEmpty();
  }

  @Test
  void butNotIfTheSameChangeMovesTheAlias() {
    cluster.swap("old", "new", ALIAS);

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
    assertThat(cluster.asked()).containsExactly(Condition.MOVED);
  }

  @Test
  void anAliasThatOnlyFallsBackOnItsOtherIndexHasNotMoved() {
    cluster.setAliases("old", "{\"jobs\": {\"is_write_index\": true}}");
    cluster.setAliases("new", ALIAS);
    cluster.deleteIndex("old");

    assertThat(cluster.apply(List.of(put("jobs", "{}"))).getFirst().status()).isEqualTo(429);
  }

  @ParameterizedTest
  @CsvSource({"other, false", "old, false", "other, true", "old, true"})
  void aWriteGivesWayToALaterOneInAnIndexThatItsAliasOnlyPassedThrough(
      String last, boolean skipped) {
    moveAlias();
    cluster.writeLater("new", "1");
    cluster.setAliases("new", "{}");
    cluster.setAliases(last, ALIAS);
    if (skipped) {
      cluster.resumeRouterWithAWholeMap();
    } else {
      cluster.resumeRouter();
    }
    Bytes body = Bytes.of("{ }".getBytes(UTF_8));
    var other = new Action(Action.Type.INDEX, "jobs", "2", Condition.NONE, body, 0);

    cluster.apply(List.of(put("jobs", "{}"), other));

    assertThat(applied).as("all but the given-up write").containsExactly(last + " { }");
  }

  @Test
  void skippedVersionsCostNothingToANameThatKeptItsIndex() {
    cluster.addDynamicField("old", "pay");
    cluster.deleteIndex("new");
    cluster.setAliases("other", "{\"board\": {}}");
    cluster.resumeRouterWithAWholeMap();

    cluster.apply(List.of(put("jobs", "{}"), put("other", "{}")));

    assertThat(applied).containsExactly("old {}", "other {}");
    assertThat(cluster.asked()).isEmpty();
  }

  @Test
  void aDeletionCountsAsALaterWriteIfTheAliasIsOnlyPutOnAnotherIndexAfterwards() {
    cluster.deleteIndex("old");
    cluster.setAliases("new", ALIAS);
    cluster.resumeRouter();

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(cluster.asked()).as("a wipe, not taken for a swap").contains(Condition.NEVER);
    assertThat(applied).isEmpty();
  }

  @Test
  void writesToTheAliasAndToItsNewIndexKeepTheirOrder() {
    moveAlias();

    cluster.apply(List.of(put("new", "{}"), put("jobs", "{ }"), put("new", "{  }")));

    assertThat(applied).containsExactly("new {}", "new { }", "new {  }");
  }

  @Test
  void aDynamicFieldDuringEveryTryCostsAWriteNoMore() {
    moveAlias();
    var sent = new AtomicInteger();
    cluster.onArriving(
        () -> {
          if (sent.incrementAndGet() < 20) {
            cluster.addDynamicField("new", "field" + sent);
          }
        });

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
    assertThat(sent).hasValue(2);
  }

  @Test
  void aDynamicFieldDoesNotHideTheMoveBeforeIt() {
    cluster.addDynamicField("old", "before");
    moveAlias();
    cluster.addDynamicField("old", "after");

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
  }

  @Test
  void aBulkWithARefusedListingIsCheckedAgainUnderAMappingThatComesWhileItIsSent() {
    cluster.onArriving(
        () -> {
          cluster.onArriving(() -> {});
          cluster.define("other", "{\"mappings\": {\"_meta\": {\"stage\": 2}}}");
        });

    cluster.apply(List.of(put("other", "{\"n\": [1, \"bad\"]}"), put("other", "{}")));

    assertThat(appliedVersions).containsExactly(cluster.index("other").mappingVersion());
  }

  @Test
  void aBulkWithARefusedListingFollowsAnAliasThatMovesWhileItIsSent() {
    cluster.onArriving(this::moveAlias);

    cluster.apply(List.of(put("jobs", "{\"n\": [1, \"bad\"]}"), put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
  }

  @Test
  void aLaterWriteToTheNewIndexDoesNotPassOneWhoseAliasMovesThereMeanwhile() {
    afterAWrite =
        () -> {
          if (applied.size() == 2) {
            moveAlias();
          }
        };
    var first =
        new Action(
            Action.Type.INDEX, "new", "0", Condition.NONE, Bytes.of("{}".getBytes(UTF_8)), 0);

    cluster.apply(List.of(first, put("jobs", "{ }"), put("new", "{  }")));

    assertThat(applied).hasSize(3).last().isEqualTo("new {  }");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alias", "_meta", "setting"})
  void aChangeThatNoWriteReadsDuringEveryTryCostsAWriteNoMore(String kind) {
    moveAlias();
    var sent = new AtomicInteger();
    cluster.onArriving(
        () -> {
          int n = sent.incrementAndGet();
          cluster.change(
              "new",
              schema ->
                  switch (kind) {
                    case "alias" ->
                        schema
                            .changed()
                            .withAliases(schema.aliases().set("board" + n, Json.object()));
                    case "_meta" ->
                        schema
                            .changed()
                            .withMappings(Json.object().set("_meta", Json.object().put("n", n)), 0);
                    default ->
                        schema
                            .changed()
                            .withSettings(Json.object().put("refresh_interval", n + "s"));
                  });
        });

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
    assertThat(sent).hasValue(2);
  }

  @Test
  void aWriteThatEveryTryFindsOutdatedIsRefused() {
    var sent = new AtomicInteger();
    cluster.onArriving(
        () -> {
          if (sent.incrementAndGet() < 500) {
            cluster.setAliases("new", "{\"board%s\": {}}".formatted(sent));
          }
        });

    List<ActionResult> results = cluster.apply(List.of(put("new", "{}")));

    assertThat(applied).isEmpty();
    assertThat(results)
        .singleElement()
        .isInstanceOfSatisfying(
            ActionResult.Failed.class, failed -> assertThat(failed.status()).isEqualTo(429));
  }

  @Test
  void aSearchThatOnlyTheOldMappingRefusesIsPlannedAgain() {
    Indexes indexes = cluster.indexes();
    cluster.addDynamicField("old", "pay");
    var replanning =
        new Replanning(
            indexes,
            () -> indexes.named("jobs").thenApply(List::of),
            used -> indexes.isCurrent(used.getFirst()));

    CompletableFuture<String> answer =
        replanning.run(
            used ->
                used.getFirst().schema().has("pay")
                    ? CompletableFuture.completedFuture("sorted")
                    : CompletableFuture.failedFuture(ApiException.badRequest("no such field")));

    assertThat(answer.join()).isEqualTo("sorted");
  }

  private void moveAlias() {
    cluster.setAliases("old", "{}");
    cluster.setAliases("new", ALIAS);
  }

  private WriteResult write(WriteOp op) {
    applied.add(cluster.map().index(op.indexId()).name() + " " + new String(op.source(), UTF_8));
    appliedVersions.add(op.mappingVersion());
    afterAWrite.run();
    return new WriteResult.Written(WriteResult.Effect.CREATED, 1, 1, 1, 3);
  }

  private static Action put(String name, String listing) {
    Bytes body = Bytes.of(listing.getBytes(UTF_8));
    return new Action(Action.Type.INDEX, name, "1", Condition.NONE, body, 0);
  }
}
