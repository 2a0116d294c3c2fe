package io.evenkeel.pinned;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.pinned.Places.Place;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacesTest {
  private static final Plan BY_PAY = sortedBy(new SortKey.Numeric("pay", false, false, 0));

  private long nowNanos;
  private final PlacesRoom room = new PlacesRoom(() -> nowNanos, 1 << 20);

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void noTextHasALowerRankThanOneBeforeIt(boolean descending, boolean missingFirst) {
    var key = new SortKey.Keyword("title", descending, false, missingFirst);
    Plan plan = sortedBy(key);
    Stream<SortValue> texts =
        Stream.of("", "\0", "a", "night nurse", "night nursery", "é", "\uffff", "😀")
            .map(SortValue::of);

    assertThat(
            Stream.concat(texts, Stream.of(key.missing()))
                .map(List::of)
                .sorted(plan::compare)
                .map(sort -> Places.rank(plan, sort))
                .toList())
        .isSorted();
  }

  @Test
  void aPlaceIsForgottenOnlyBehindAllRecentPages() {
    var places = new Places(1);
    places.moveTo(after(2), nowNanos);
    places.put(1, after(2), new Place(0, List.of(SortValue.of(5))));
    for (int tries = 0; tries < 30; tries++) {
      assertThat(find(places, 9)).isEqualTo("MATCHED 0");
      assertThat(find(places, 2)).isEqualTo("MATCHED 1");
    }
    long bytes = places.bytes();

    for (int pages = 0; pages < 30; pages++) {
      assertThat(find(places, 9)).isEqualTo("MATCHED 0");
    }

    assertThat(places.bytes()).isLessThan(bytes);
    assertThat(find(places, 2)).isEqualTo("UNKNOWN 0");
  }

  /** What a page a second later knows of the listing, and how often that is ahead of it. */
  private String find(Places places, long pay) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    places.moveTo(after(pay), nowNanos);
    var ahead = new ArrayList<Place>();
    return places.find(1, after(pay), Long.MAX_VALUE, ahead::add) + " " + ahead.size();
  }

  private static Plan after(long pay) {
    return BY_PAY.withAfter(List.of(SortValue.of(pay)));
  }

  @Test
  void aSearchThatAloneHasTooManyPlacesIsRefused() {
    fill(1, 50_000);

    assertThatThrownBy(() -> fill(1, 0)).hasMessageContaining("too many edits");
  }

  @Test
  void aLargeSearchGivesWayToOthersAndAnIdleOneToAny() {
    fill(1, 30_000);
    fill(2, 20_000);
    fill(2, 0);
    assertThatThrownBy(() -> fill(1, 0)).hasMessageContaining("try again");

    fill(1, 30_000);
    nowNanos += Duration.ofMinutes(1).toNanos();
    room.use(key(1), BY_PAY, places -> assertThat(places.bytes()).isPositive());
    room.use(key(2), BY_PAY, places -> assertThat(places.bytes()).isZero());
    room.forget(1);
  }

  private void fill(long view, int listings) {
    room.use(
        key(view),
        BY_PAY,
        places -> {
          for (int listing = 0; listing < listings; listing++) {
            places.put(listing, BY_PAY, null);
          }
        });
  }

  private static PlacesRoom.Key key(long view) {
    return new PlacesRoom.Key(view, true, 0, 0);
  }

  private static Plan sortedBy(SortKey key) {
    return new Plan(Node.ALL, null, List.of(key), List.of(), 1, false, List.of());
  }
}
