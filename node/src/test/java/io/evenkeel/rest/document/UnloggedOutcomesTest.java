package io.evenkeel.rest.document;

import static io.evenkeel.replication.Timing.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a router decides from a read or a hit, with no leader to check it. */
class UnloggedOutcomesTest {
  private final List<WriteOp> sent = new ArrayList<>();
  private ReadResult stored = new ReadResult.Found(listing("a", "{\"open\":true}"));
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> stored);

  @BeforeEach
  void createIndex() {
    cluster.createIndex("jobs", "{}");
  }

  @Test
  void anUpdateThatSeemsANoopIsWrittenIfAnEarlierEditThenCommits() {
    commitOnSettling(new ReadResult.Found(listing("a", "{\"open\":false}")));

    assertThat(reopen().status()).isEqualTo(200);
    assertThat(sent).hasSize(1);
  }

  @Test
  void aNoopHasNoConflictThoughOtherFieldsChangeAgainAndAgain() {
    var views = new AtomicInteger();
    cluster.onSettling(
        () -> {
          if (views.incrementAndGet() < 100) {
            stored = new ReadResult.Found(listing("a", "{\"open\":true,\"views\":" + views + "}"));
          }
          return Map.of();
        });

    assertThat(((ActionResult.Done) reopen()).result()).isEqualTo("noop");
    assertThat(cluster.touched()).containsExactly("a");
    assertThat(sent).isEmpty();
  }

  @Test
  void anUpdateThatSeemsToLackItsListingFindsItIfAnEarlierWriteThenCommits() {
    stored = ReadResult.ABSENT;
    commitOnSettling(new ReadResult.Found(listing("a", "{}")));

    assertThat(reopen().status()).isEqualTo(200);
  }

  @Test
  void aNoopIsRefusedWhileItsGroupCannotCommit() {
    cluster.onSettling(() -> Map.of(0, WriteErrors.unavailable("too few replicas")));

    assertThat(reopen().status()).isEqualTo(503);
    assertThat(sent).isEmpty();
  }

  @Test
  void everyOutcomeMakesEarlierRequestsGiveWay() {
    assertThat(update("{\"open\": true}", new Condition.IfSeqNo(0, 1)).status()).isEqualTo(409);
    cluster.define("jobs", "{\"mappings\": {\"properties\": {\"pay\": {\"type\": \"long\"}}}}");
    assertThat(update("{\"pay\": \"lots\"}", Condition.NONE).status()).isEqualTo(400);
    assertThat(reopen().status()).isEqualTo(200);
    stored = ReadResult.ABSENT;
    assertThat(reopen().status()).isEqualTo(404);

    assertThat(cluster.touched()).containsExactly("a", "a", "a", "a");
    assertThat(sent).isEmpty();
  }

  @Test
  void soDoesOneThatFirstSeemedToLackItsListing() {
    commitOnSettling(stored);
    stored = ReadResult.ABSENT;

    assertThat(reopen().status()).isEqualTo(200);
    assertThat(cluster.touched()).containsExactly("a");
  }

  @Test
  void aWriteByQueryDoesNotStartWhileEarlierWritesMayBeUnsearchable() {
    cluster.showEarlierWrites("jobs");

    assertThatThrownBy(() -> cluster.showEarlierWrites("jobs", "server-1"))
        .hasMessageContaining("[server-1] did not confirm");
    cluster.onSettling(() -> Map.of(0, WriteErrors.unavailable("too few replicas")));
    assertThatThrownBy(() -> cluster.showEarlierWrites("jobs"))
        .hasMessageContaining("too few replicas");
  }

  @Test
  void aWriteByQueryIsMadeKnownForEachOfItsIndexes() {
    cluster.createIndex("logs", "{}");
    cluster.showEarlierWrites(List.of("jobs", "logs"));

    assertThat(cluster.queried())
        .containsExactly(cluster.index("jobs").id(), cluster.index("logs").id());
  }

  @Test
  void aWriteByQueryIsDatedByItsRequestSoThatItRefusesNoLaterOne() {
    cluster.rewrites("jobs").index(List.of(listing("a", "{}")));

    assertThat(sent).extracting(WriteOp::arrival).containsExactly(PlayedCluster.TASK);
  }

  @Test
  void aReindexCopiesAnEditedHitOnlyIfItStillMatches() {
    Listing old = listing("a", "{}");
    List<Listing> hits =
        List.of(
            new Listing(
                old.indexId(),
                old.hash(),
                "a",
                old.source(),
                1,
                false,
                old.seqNo() - 1,
                old.term(),
                1,
                old.owner()));
    Rewrites rewrites = cluster.rewrites("jobs");
    Destination whole =
        new Destination("jobs", false, "internal", SourceFilter.fromParameters(Map.of()));

    assertThat(rewrites.copy(hits, _ -> false, cluster.starts(), whole, rewrites.index()))
        .isEmpty();
    assertThat(rewrites.copy(hits, _ -> true, cluster.starts(), whole, rewrites.index()))
        .hasSize(1);
  }

  @Test
  void aDeleteByQuerySparesAHitWhoseStoredSourceDoesNotMatch() {
    List<Listing> hits = List.of(listing("a", "{}"));

    assertThat(cluster.rewrites("jobs").delete(hits, _ -> false, cluster.starts())).isEmpty();
    assertThat(sent).isEmpty();
    assertThat(cluster.rewrites("jobs").delete(hits, _ -> true, cluster.starts()))
        .containsOnlyKeys("a");
  }

  @Test
  void aDeleteByQueryThatWasGivenUpQuicklyKeepsTheWriteThatFollowed() {
    var start = new Stamps(1, 21 * SECOND, 20 * SECOND, 0, 0, SECOND);
    long later = 20 * SECOND + 100 * Timing.MILLI;
    Listing hit = listing("a", "{}");
    stored = new ReadResult.Found(hit.withStamps(new Stamps(1, later, later, 0, 0, 0)));

    var results = cluster.rewrites("jobs").delete(List.of(hit), _ -> true, Map.of(0, start));

    assertThat(sent).isEmpty();
    assertThat(results.get("a").error().status()).isEqualTo(409);
  }

  /** The times are seconds. The request came at 20 to 22, and its start saw the log up to 30. */
  @ParameterizedTest
  @CsvSource({
    "10, 10, 10, deleted",
    "25, 25, 19, deleted",
    "21, 21, 21, 503",
    "10, 21, 21, 503",
    "25, 25, 25, 409",
    "10, 25, 25, 409",
    "10, 35, 35, 409",
    "35, 35, 35, passed over",
    "35, 40, 40, passed over"
  })
  void aDeleteByQueryJudgesAHitByItsStamps(long written, long logged, long asked, String fate) {
    var stamps = new Stamps(1, logged * SECOND, asked * SECOND, 0, 0, (logged - written) * SECOND);
    Listing hit = listing("a", "{}");
    stored = new ReadResult.Found(hit.withStamps(stamps));

    Rewrites.Result result =
        cluster.rewrites("jobs").delete(List.of(hit), _ -> true, cluster.starts()).get("a");

    assertThat(
            result == null
                ? "passed over"
                : result.error() == null ? "deleted" : "" + result.error().status())
        .isEqualTo(fate);
    assertThat(sent.stream().map(WriteOp::condition))
        .hasSize(fate.equals("deleted") ? 1 : 0)
        .allMatch(Condition.Untouched.since(hit.withStamps(stamps))::equals);
  }

  private void commitOnSettling(ReadResult earlier) {
    cluster.onSettling(
        () -> {
          stored = earlier;
          return Map.of();
        });
  }

  private ActionResult reopen() {
    return update("{\"open\": true}", Condition.NONE);
  }

  private ActionResult update(String fields, Condition condition) {
    Bytes body = Bytes.of(("{\"doc\": " + fields + "}").getBytes(UTF_8));
    return cluster
        .apply(List.of(new Action(Action.Type.UPDATE, "jobs", "a", condition, body, 0)))
        .getFirst();
  }

  private WriteResult write(WriteOp op) {
    sent.add(op);
    return new WriteResult.Written(WriteResult.Effect.UPDATED, 2, 2, 1, 3);
  }

  private static Listing listing(String id, String source) {
    return new Listing(1, 0, id, source.getBytes(UTF_8), 1, false, 1, 1, 1, Owner.of(0));
  }
}
