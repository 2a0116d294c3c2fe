package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damages the fixture's searches at random. Each must be answered or refused, and never crash. */
class SearchFuzzTest {
  private static final List<String> ODD_VALUES =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "[[]]",
          "[null]",
          "0",
          "-0.0",
          "-1",
          "2147483647",
          "1e38",
          "1e308",
          "1e999999999",
          "-9223372036854775808",
          "9223372036854775807",
          "1e-320",
          "\"\"",
          "\" \"",
          "\"*\"",
          "\"NaN\"",
          "\"Infinity\"",
          "\"\\ud800\"",
          "\"now+999999999y\"",
          "\"a^b\"",
          "\"_id\"",
          "\"_ek_role\"",
          "\"|| (a~9 \\\"\"",
          "\"" + "x".repeat(40_000) + "\"",
          "\"" + "😀".repeat(60) + "\"");

  @ParameterizedTest
  @CsvSource({"'', 15000", "nested/, 5000"})
  void aDamagedSearchIsAnsweredOrRefusedWithA400(String fixture, int usualRounds)
      throws IOException {
    long seed = Long.getLong("seed", 1);
    var random = new SplittableRandom(seed);
    var cluster = new SmallCluster(Fixture.schema(fixture), Fixture.listings(fixture), 2);
    List<ObjectNode> searches =
        Fixture.searches(fixture + "searches.txt").stream().map(Fixture::json).toList();
    List<JsonNode> values = new ArrayList<>();
    searches.forEach(search -> collect(search, values));
    List<String> keys =
        values.stream().flatMap(JsonNode::propertyStream).map(Map.Entry::getKey).toList();
    int answered = 0;
    int rounds = Integer.getInteger("rounds", usualRounds);
    for (int round = 0; round < rounds; round++) {
      ObjectNode search = pick(searches, random).deepCopy();
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        damage(search, keys, values, random);
      }
      try {
        JsonNode response = cluster.search(search.toString());
        assertThat(response.path("status").asInt(400)).isEqualTo(400);
        answered += response.has("hits") ? 1 : 0;
      } catch (RuntimeException | IOException | AssertionError e) {
        String shown = search.toString().replaceAll("x{100,}", "x...");
        throw new AssertionError("seed " + seed + ", round " + round + ": " + shown, e);
      }
    }
    assertThat(answered).as("searches that reached the index").isGreaterThan(rounds / 20);
  }

  private static void damage(
      JsonNode search, List<String> keys, List<JsonNode> values, SplittableRandom random) {
    List<JsonNode> parts = new ArrayList<>();
    collect(search, parts);
    JsonNode target = pick(parts.stream().filter(JsonNode::isContainerNode).toList(), random);
    JsonNode value =
        random.nextBoolean()
            ? pick(values, random).deepCopy()
            : StrictJson.newObject().rawValueNode(new RawValue(pick(ODD_VALUES, random)));
    if (target instanceof ArrayNode array) {
      array.insert(random.nextInt(array.size() + 1), value);
    } else if (target instanceof ObjectNode object && !object.isEmpty()) {
      String key = pick(object.propertyStream().map(Map.Entry::getKey).toList(), random);
      switch (random.nextInt(6)) {
        case 0 -> object.remove(key);
        case 1 -> object.set(pick(keys, random), value);
        case 2 -> object.set(pick(keys, random), object.remove(key));
        default -> object.set(key, value);
      }
    }
  }

  private static void collect(JsonNode node, List<JsonNode> all) {
    all.add(node);
    node.forEach(child -> collect(child, all));
  }

  private static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
