package io.evenkeel.rest.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import org.junit.jupiter.api.Test;

class WishesTest {
  @Test
  void aMergeOfMetaWantsOnlyItsOwnKeys() {
    ObjectNode mappings = Json.object().put("dynamic", false);
    mappings.putObject("_meta").put("stage", 1).putObject("feeds").put("a", true);

    assertThat(Wishes.toMergeMeta("jobs", mappings))
        .map(wish -> String.join("/", wish.path().subList(2, wish.path().size())))
        .containsExactly("mappings/dynamic", "mappings/_meta/stage", "mappings/_meta/feeds/a");
  }

  @Test
  void aDeepKeyMakesNoLongPath() {
    ObjectNode mappings = Json.object();
    mappings.withObject("/_meta" + "/a".repeat(100)).put("b", 1);

    assertThat(Wishes.toMergeMeta("jobs", mappings))
        .singleElement()
        .satisfies(wish -> assertThat(wish.path()).hasSize(16));
  }
}
