package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.Coverage;
import io.evenkeel.fanout.CriticalPath;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.store.Listing;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Collapsed pages, when listings or servers change between the rounds of a search. */
class CollapsedPagesTest extends LopsidedCluster {
  @Test
  void aCollapsedPageGetsAheadOfAFeedThatDeletesWhateverComesFirst() {
    IntStream.range(0, 3000).forEach(this::store);
    var oldest = new AtomicInteger();

    SearchResult result =
        searchStored(
                COLLAPSED,
                () ->
                    IntStream.range(0, 15)
                        .forEach(_ -> stored.remove("" + oldest.getAndIncrement())),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
  }

  @Test
  void aCollapsedPageIsFullThoughAGroupFallsBehindBeforeEverySearch() {
    IntStream.range(0, 100).forEach(this::store);
    beforeLook = () -> store((int) revisions % 100);

    SearchResult result = searchStored(COLLAPSED, () -> {}, _ -> true).join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
  }

  /** An edit costs a second try, and the outage ends between that one's two searches. */
  @Test
  void aCollapsedPageKeepsNoGapsOfAnOutageThatHasEnded() {
    IntStream.range(0, 100).forEach(this::store);
    Listing best = stored.remove("0");
    SearchRequest request = parse(COLLAPSED);
    var inner = new InnerHits(request, request.extras().collapse());
    Plan expansion = inner.expansion(answer(inner.scout(), 1));
    stored.remove("1");
    assertThat(inner.read(answer(expansion, 1))).isNull();

    expansion = inner.expansion(answer(inner.scout(), 1));
    stored.put("0", best);
    assertThat(inner.read(answer(expansion, 1))).as("while it is named").isNull();
    assertThat(inner.read(answer(expansion))).isNull();

    Found found = inner.read(answer(inner.expansion(answer(inner.scout()))));
    assertThat(found.page().getFirst().id()).isEqualTo("0");
  }

  private Answer answer(Plan plan, Integer... missing) {
    return new Answer(
        look(plan), false, 12, new Coverage(List.of(missing), false, 0, 0), CriticalPath.NONE);
  }
}
