package io.evenkeel.query.render;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.GivenValues;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.SourceMerge;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random sources in random spellings. The mapping's own reading says which values are hidden, and
 * each source is made beside its twin without them, so the test has no rule for paths of its own.
 */
class HidingTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              """
              {"mappings": {"dynamic": false, "properties": {
                "n": {"type": "long"}, "bid": {"type": "long"}, "secret": {"type": "long"},
                "pay.n": {"type": "long"}, "pay.bid": {"type": "long"}, "pay.secret": {"type": "long"},
                "pay.pay.n": {"type": "long"}, "pay.pay.bid": {"type": "long"}, "pay.pay.secret": {"type": "long"},
                "shifts": {"type": "nested", "properties": {
                  "n": {"type": "long"}, "bid": {"type": "long"}, "secret": {"type": "long"}}}}}}"""
                  .getBytes(UTF_8)));

  private static final Hiding HIDING =
      new Hiding(Stream.of("bid", "pay.bid", "shifts.bid", "*.secret").map(Glob::new).toList());

  private static final List<String> HIDDEN =
      List.of("bid", "pay.bid", "shifts.bid", "pay.secret", "pay.pay.secret", "shifts.secret");

  private record Twins(ObjectNode whole, ObjectNode open) {}

  private final long seed = Long.getLong("seed", 1);
  private final SplittableRandom random = new SplittableRandom(seed);

  @Test
  void hiddenValuesAreNeverShownAndAllElseIs() {
    for (int round = 0; round < 5000; round++) {
      Twins source = object("");
      byte[] shown = HIDING.apply(StrictJson.bytes(source.whole));
      String what = "seed " + seed + ": " + source.whole;

      assertThat(new String(shown, UTF_8)).as(what).isEqualTo(source.open.toString());
      assertThat(indexed(parse(shown), true)).as(what).isEmpty();
      assertThat(indexed(parse(shown), false)).as(what).isEqualTo(indexed(source.whole, false));
      assertThat(HIDING.isIn(source.whole)).as(what).isEqualTo(!source.whole.equals(source.open));
    }
  }

  @Test
  void noWriteChangesAHiddenValueAndAnUntouchedSourceComesBackWhole() {
    int written = 0;
    for (int round = 0; round < 5000; round++) {
      Twins stored = object("");
      ObjectNode given = stored.open.deepCopy();
      HIDING.carry(stored.whole.deepCopy(), given, IllegalStateException::new);
      assertThat(given).as("seed %d", seed).isEqualTo(stored.whole);

      given = object("").open;
      if (random.nextBoolean()) {
        ObjectNode changes = given;
        given = stored.open.deepCopy();
        SourceMerge.merge(given, changes, SCHEMA);
      }
      String what = "seed " + seed + ": " + given + " over " + stored.whole;
      Map<String, List<Integer>> open = indexed(given, false);
      try {
        HIDING.carry(stored.whole.deepCopy(), given, IllegalStateException::new);
      } catch (IllegalStateException refused) {
        continue;
      }
      written++;
      assertThat(indexed(given, true)).as(what).isEqualTo(indexed(stored.whole, true));
      assertThat(indexed(given, false)).as(what).isEqualTo(open);
    }
    assertThat(written).isGreaterThan(2500);
  }

  private static Map<String, List<Integer>> indexed(ObjectNode source, boolean hidden) {
    Map<String, List<Integer>> values = new TreeMap<>();
    GivenValues.inSource(SCHEMA, StrictJson.bytes(source))
        .forEach(
            (path, given) -> {
              if (HIDDEN.contains(path) == hidden) {
                values.put(path, given.stream().map(JsonNode::asInt).sorted().toList());
              }
            });
    return values;
  }

  private Twins object(String prefix) {
    var twins = new Twins(StrictJson.newObject(), StrictJson.newObject());
    for (int keys = random.nextInt(5); keys > 0; keys--) {
      String path = prefix;
      String name;
      while (SCHEMA.field(path + (name = child(path))) == null && random.nextBoolean()) {
        path += name + ".";
      }
      path += name;
      String key = path.substring(prefix.length()) + ".".repeat(random.nextInt(5) / 2);
      if (!twins.whole.has(key)) {
        List<JsonNode> value = value(path, 2);
        twins.whole.set(key, value.getFirst());
        if (!HIDDEN.contains(path)) {
          twins.open.set(key, value.getLast());
        }
      }
    }
    return twins;
  }

  private String child(String prefix) {
    List<String> names =
        Stream.of("n", "bid", "secret", "pay", "shifts")
            .filter(name -> SCHEMA.has(prefix + name))
            .toList();
    return names.get(random.nextInt(names.size()));
  }

  /** With its hidden keys, and then without. */
  private List<JsonNode> value(String path, int arrays) {
    int kind = random.nextInt(8);
    if (kind == 0) {
      return List.of(NullNode.getInstance());
    } else if (kind <= 2 && arrays > 0) {
      ArrayNode whole = StrictJson.MAPPER.createArrayNode();
      ArrayNode open = StrictJson.MAPPER.createArrayNode();
      for (int elements = random.nextInt(3); elements > 0; elements--) {
        List<JsonNode> element = value(path, arrays - 1);
        whole.add(element.getFirst());
        open.add(element.getLast());
      }
      return List.of(whole, open);
    } else if (SCHEMA.field(path) != null) {
      return List.of(IntNode.valueOf(random.nextInt()));
    }
    Twins object = object(path + ".");
    return List.of(object.whole, object.open);
  }

  private static ObjectNode parse(byte[] source) {
    return StrictJson.object(source, "test");
  }
}
