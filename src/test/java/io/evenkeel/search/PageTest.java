package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PageTest {
  private static final List<Hit> INDEXED =
      List.of(hit("a", 9), hit("b", 8), hit("c", 7), hit("d", 6));

  private final Map<String, ReadResult> changed = new HashMap<>();
  private final Map<String, Hit> rechecked = new HashMap<>();

  @Test
  void aDeletedHitGivesWayToTheNext() {
    changed.put("a", ReadResult.ABSENT);
    Page page = fill(true, 0, 2);
    assertThat(ids(page)).containsExactly("b", "c");
    assertThat(page.isShort()).isFalse();
  }

  @Test
  void aHitLeavesTheTotalUnlessItsNewVersionMatchesWhereverThatSorts() {
    changed.put("a", ReadResult.ABSENT);
    changed.put("b", found("b", 2));
    changed.put("c", found("c", 2));
    rechecked.put("c", hit("c", 1));

    Page withRoomForAll = fill(false, 0, 10);

    assertThat(ids(withRoomForAll)).containsExactly("d", "c");
    assertThat(withRoomForAll.uncounted()).isEqualTo(2);
    assertThat(ids(fill(true, 0, 10))).containsExactly("d");
    assertThat(fill(true, 0, 10).uncounted()).isEqualTo(2);
  }

  @Test
  void anEditThatNoLongerMatchesIsNotShown() {
    changed.put("b", found("b", 2));
    assertThat(ids(fill(true, 0, 2))).containsExactly("a", "c");
  }

  @Test
  void anEditTakesThePlaceThatItsNewVersionEarns() {
    changed.put("a", found("a", 2));
    rechecked.put("a", hit("a", 7.5f));
    Page page = fill(true, 0, 3);
    assertThat(ids(page)).containsExactly("b", "a", "c");
    assertThat(page.shown().get(1).listing().seqNo()).isEqualTo(2);
    assertThat(page.shown())
        .as("only an edit is read whole")
        .map(SearchResult.Shown::whole)
        .containsExactly(false, true, false);
  }

  @Test
  void anEditThatSortsPastUnseenHitsIsNotShownAheadOfThem() {
    changed.put("a", found("a", 2));
    rechecked.put("a", hit("a", 1));
    assertThat(fill(true, 0, 4).isShort()).isTrue();
    assertThat(ids(fill(true, 0, 4))).containsExactly("b", "c", "d");
    assertThat(ids(fill(false, 0, 4))).containsExactly("b", "c", "d", "a");
  }

  @Test
  void anEditThatMovesToAnEarlierPagePushesItsLastHitOntoThisOne() {
    changed.put("c", found("c", 2));
    rechecked.put("c", hit("c", 100));
    assertThat(ids(fill(true, 2, 2))).containsExactly("b", "d");
  }

  @Test
  void aShortPageAlwaysHasAServerToName() {
    Page page = fill(true, 0, 5);
    assertThat(page.isShort()).isTrue();
    assertThat(page.shortOf()).containsExactly((int) 'd');
  }

  @Test
  void aHitThatNobodyVouchesForIsLeftOut() {
    changed.put("c", ReadResult.UNCONFIRMED);
    Page page = fill(false, 1, 2);
    assertThat(ids(page)).containsExactly("b", "d");
    assertThat(page.lacksAnUnconfirmedHit()).isTrue();
  }

  private Page fill(boolean more, int from, int size) {
    var page =
        new Page(
            Plan.of(Node.ALL, from + size),
            INDEXED,
            more,
            from,
            size,
            listing -> rechecked.get(listing.id()));
    while (!page.unconfirmed().isEmpty()) {
      boolean whole = page.needsWholeListings();
      page.unconfirmed()
          .forEach(
              hit -> page.accept(hit, changed.getOrDefault(hit.id(), found(hit.id(), 1)), whole));
    }
    return page;
  }

  private static List<String> ids(Page page) {
    return page.shown().stream().map(shown -> shown.hit().id()).toList();
  }

  private static Hit hit(String id, float score) {
    return new Hit(id, 0, 1, id.charAt(0), score, List.of());
  }

  private static ReadResult found(String id, long seqNo) {
    return new ReadResult.Found(
        new Listing(1, 0, id, new byte[0], seqNo, false, seqNo, 1, 1, Owner.of(0)));
  }
}
