package io.evenkeel.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.MapState;
import io.evenkeel.snapshot.Timeline.Revision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimelineTest {
  private static final List<String> KEYS = List.of("/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h");
  private static final List<String> TEXTS = List.of("x".repeat(1 << 19), "y".repeat(1 << 19), "z");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aRouterThatAsksRarelyKnowsEveryMomentFromItsHorizon(int seed) {
    var random = new Random(seed);
    List<Timeline> servers = List.of(new Timeline(), new Timeline());
    long[] told = new long[servers.size()];
    var router = new Timeline();
    List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));
    for (int now = 1; now <= 2_000; now++) {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      String text = random.nextInt(4) == 0 ? null : TEXTS.get(random.nextInt(TEXTS.size()));
      var state = new HashMap<>(states.getLast());
      state.compute(key, (_, _) -> text);
      states.add(state);
      for (Timeline server : servers) {
        server.add(new Revision(key, now, now, text));
        server.trim(ClusterMap.EMPTY);
      }
      if (random.nextInt(20) == 0) {
        int asked = random.nextInt(servers.size());
        router.addAccount(servers.get(asked).accountAfter(told[asked]).toList());
        router.trim(ClusterMap.EMPTY);
        told[asked] = now;
        assertThat(router.stateHorizonMillis()).isEqualTo(servers.get(asked).stateHorizonMillis());
        for (int millis = (int) router.stateHorizonMillis(); millis <= now; millis++) {
          assertThat(stateAt(router, millis).equals(states.get(millis)))
              .as("%d as known at %d", millis, now)
              .isTrue();
        }
      }
    }
    assertThat(router.stateHorizonMillis()).isPositive();
  }

  @Test
  void onlyTheFirstKnownHolderOfANameHasHadItSinceItsCreation() {
    var first = new IndexId("jobs", 2, 1_000);
    var restored = new IndexId("jobs", 3, 7_000);
    var timeline = new Timeline();
    timeline.add(new Revision("name/jobs", 10, 5_000, Timeline.keyOf(first)));
    timeline.add(new Revision("name/jobs", 11, 6_000, null));
    timeline.add(new Revision("name/jobs", 13, 9_000, Timeline.keyOf(restored)));

    assertThat(timeline.holderOf("jobs", 500)).isEmpty();
    assertThat(timeline.holderOf("jobs", 2_000)).contains(first);
    assertThat(timeline.holderOf("jobs", 8_000)).isEmpty();
    assertThat(timeline.holderOf("jobs", 9_000)).contains(restored);
    assertThat(timeline.holderOf("firms", 2_000)).isEmpty();
  }

  @Test
  void aChangeHasItsDateUnlessItWasHeardOfEarlier() {
    var timeline = new Timeline();
    timeline.note(mapWith(1, "one"), 100, Optional.of(50L));
    timeline.note(mapWith(2, "two"), 200, Optional.of(210L));

    assertThat(timeline.of("/a")).map(Revision::millis).containsExactly(50L, 200L);
    assertThat(timeline.unknownUntil("/a", 150)).isEmpty();
  }

  @Test
  void aDateDoesNotHideAnEarlierChangeThatHadNone() {
    var timeline = new Timeline();
    timeline.note(mapWith(1, "one"), 10, Optional.of(10L));
    timeline.note(mapWith(2, "two"), 900, Optional.empty());
    timeline.note(mapWith(3, "three"), 901, Optional.of(500L));

    assertThat(timeline.unknownUntil("/a", 400)).hasValue(900);
    assertThat(timeline.unknownUntil("/a", 600)).hasValue(900);
    assertThat(stateAt(timeline, 900)).containsEntry("/a", "three");
  }

  private static ClusterMap mapWith(long version, String text) {
    var state = new MapState(3);
    for (int made = 1; made < version; made++) {
      state.apply(List.of(new Command.SetEntry("other" + made, null, "")));
    }
    state.apply(List.of(new Command.SetEntry("/a", null, text)));
    return state.map();
  }

  private static Map<String, String> stateAt(Timeline timeline, long millis) {
    var state = new HashMap<String, String>();
    for (String key : KEYS) {
      timeline.at(key, millis).map(Revision::text).ifPresent(text -> state.put(key, text));
    }
    return state;
  }
}
