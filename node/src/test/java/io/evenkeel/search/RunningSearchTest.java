package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.Command;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.Address;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search's rounds, when a page falls short or its versions cannot be fetched. */
class RunningSearchTest extends LopsidedCluster {
  @Test
  void aShortFirstRoundIsFollowedByAFullOneHoweverLongItTook() {
    SearchResult result = search(Duration.ofSeconds(5));

    assertThat(result.page()).hasSize(10);
    assertThat(result.missing()).isEmpty();
  }

  @Test
  void anOwnerThatIsMissingDoesNotRunTheSearchAgainOnANewerMap() {
    afterStart =
        maps -> {
          guard = (group, _, _) -> group != 0;
          plansRunOnServerOne = 0;
          maps.apply(new Command.Drain(11));
        };

    SearchResult result = search(Duration.ofMillis(1));

    assertThat(result.missing()).hasSize(3);
    assertThat(plansRunOnServerOne).as("asked for few hits, and then in full").isEqualTo(2);
  }

  @Test
  void aSearchWhoseMapsKeepExpiringGoesOnUntilItsDeadline() {
    afterStart =
        maps -> {
          long refusedUntil = world.nowNanos() + Duration.ofSeconds(24).toNanos();
          guard = (group, _, _) -> group != 0 || world.nowNanos() > refusedUntil;
          Runnable newVersion =
              () -> maps.apply(new Command.PinWords(List.of("at" + world.nowNanos()), List.of()));
          world.boot(new Address("operator", 1)).every(Duration.ofMillis(100), newVersion);
        };

    SearchResult result = search(MapSource.KEPT.plusMillis(300));

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
  }

  @Test
  void aLargePageAgreesWithItsFacetThoughEveryRoundMeetsEdits() {
    IntStream.range(0, 3000).forEach(this::store);

    SearchResult result =
        searchStored(
                "{'size': 3000, 'aggs': {%s}}".formatted(SUM),
                () -> IntStream.range(0, 20).forEach(_ -> store((int) revisions * 37 % 3000)),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(3000);
    assertFacetIsOf(result.page().stream().map(Shown::listing).toList(), result);
  }

  @Test
  void aPlainPageIsFullThoughAFeedDeletesWhateverComesFirst() {
    IntStream.range(0, 5000).forEach(this::store);
    var oldest = new AtomicInteger();
    Runnable expire =
        () -> IntStream.range(0, 500).forEach(_ -> stored.remove("" + oldest.getAndIncrement()));
    SearchResult result = searchStored("{'sort': 'revision', 'from': 2}", expire, _ -> true).join();

    int expiredBefore = oldest.get() - 500;
    assertThat(result.missing()).isEmpty();
    assertThat(result.page())
        .map(shown -> shown.listing().id())
        .startsWith("" + (expiredBefore + 2))
        .hasSize(10);
    assertThat(result.merged().total()).isEqualTo(5000 - expiredBefore);
    assertThat(fetches).isOne();
  }

  @Test
  void aSearchRunsAgainIfAVersionIsNoLongerKept() {
    IntStream.range(0, 3).forEach(this::store);
    Runnable editUntilFetched =
        () -> {
          if (fetches == 0) {
            kept.remove(stored.get("1").seqNo());
            store(1);
          }
        };
    SearchResult result =
        searchStored("{'aggs': {%s}}".formatted(SUM), editUntilFetched, _ -> true).join();

    assertThat(fetches).isEqualTo(2);
    assertThat(result.missing()).isEmpty();
    assertThat(result.page())
        .map(Shown::listing)
        .containsExactlyInAnyOrderElementsOf(stored.values());
    assertFacetIsOf(List.copyOf(stored.values()), result);
  }

  @Test
  void aPageGetsAheadOfAFeedThatRenewsWhateverComesFirst() {
    IntStream.range(0, 5000).forEach(this::store);

    SearchResult result =
        searchStored(
                "{'sort': 'revision', 'aggs': {'least': {'min': {'field': 'revision'}}}}",
                () -> IntStream.range(0, 50).forEach(_ -> store((int) revisions % 5000)),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
    assertThat(stats(result).count()).isEqualTo(5000);
    assertThat(stats(result).min()).isEqualTo((double) result.page().getFirst().listing().seqNo());
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'aggs': {%s}}", "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}"})
  void aSearchWhoseVersionsAreNeverKeptNamesTheirServer(String body) {
    store(0);

    var result =
        searchStored(
            body.formatted(SUM),
            () -> {
              stored.clear();
              kept.clear();
              store((int) revisions);
            },
            _ -> true);

    assertThat(result.join().missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.join().merged().total()).isZero();
    assertThat(result.join().page()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'aggs': {%s}}", "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}"})
  void aHitThatNobodyVouchesForIsInNoFacetAndItsServerIsNamed(String body) {
    IntStream.range(0, 3).forEach(this::store);

    SearchResult result = searchStored(body.formatted(SUM), () -> {}, id -> !id.equals("1")).join();

    assertThat(result.missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.page()).isEmpty();
    assertThat(result.merged().total()).isZero();
    assertThat(result.merged().aggs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'aggs': {%s}}",
        "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}",
        "{'aggs': {%s}, 'collapse': {'field': 'group'}}",
        "{'aggs': {%s}, 'collapse': {'field': 'group', 'inner_hits': {'name': 'all'}}}"
      })
  void aServerWhoseHitsCannotBeFetchedIsLeftOutAndNamed(String body) {
    IntStream.range(0, 1000).forEach(this::store);

    var result = searchStored(body.formatted(SUM), () -> {}, _ -> false);

    assertThat(result).isCompleted();
    assertThat(result.join().missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.join().servers()).isEqualTo(12);
    assertThat(result.join().page()).isEmpty();
    assertThat(result.join().merged().total()).isZero();
    assertThat(result.join().merged().aggs()).isEmpty();
  }

  @Test
  void aHitThatNobodyVouchesForNamesItsServerWithoutAFacetToo() {
    IntStream.range(0, 3).forEach(this::store);

    SearchResult result = searchStored("{}", () -> {}, id -> !id.equals("1")).join();

    assertThat(result.missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.page()).hasSize(2);
  }

  @Test
  void theRoundsForTopHitsShareTheRequestsTimeout() {
    store(0);

    var result =
        searchStored(
            "{'timeout': '1500ms', 'size': 0, 'aggs': {'top': {'top_hits': {}}}}",
            () -> {
              stored.clear();
              kept.clear();
              store((int) revisions);
            },
            _ -> true);

    assertThat(result.join().timedOut()).isTrue();
  }

  private static void assertFacetIsOf(List<Listing> listings, SearchResult result) {
    assertThat(result.merged().total()).isEqualTo(listings.size());
    assertThat(stats(result).count()).isEqualTo(listings.size());
    assertThat(stats(result).sum())
        .isEqualTo(listings.stream().mapToDouble(each -> (double) each.seqNo()).sum());
  }

  private static AggPartial.Stats stats(SearchResult result) {
    return (AggPartial.Stats) result.merged().aggs().getFirst();
  }

  @Test
  void aStepWithoutATimeoutEndsAsTimedOutAtTheLongestWait() {
    String rescored = "{'rescore': {'query': {'rescore_query': {'match_all': {}}}}}";
    var none = new Records(_ -> ReadResult.ABSENT, () -> {});

    var result =
        search(rescored, Duration.ofSeconds(40), (plan, answer) -> answer.write(look(plan)), none);

    assertThat(result.join().timedOut()).isTrue();
  }

  @Test
  void aggregationsThatNoResponseCouldHoldAreNotWalkedToTheirEnd() {
    store(1);
    revisions = 60_000;
    store(2);
    String body =
        "{'aggs': {'all': {'histogram': {'field': 'revision', 'interval': 1}, 'aggs': {'%s': {'sum': {'field': 'revision'}}}}}}"
            .formatted("a".repeat(5000));

    assertThatThrownBy(searchStored(body, () -> {}, _ -> true)::join)
        .hasMessageContaining("the response would be larger");
  }
}
