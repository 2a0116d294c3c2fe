package io.evenkeel.query.render;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceFilterTest {
  private static final List<String> PIECES =
      List.of("a", "b", "é", "\"", "\\", "}", "]", ",", ":", " ", "\n", "long text");

  @Test
  void keepsExactlyTheNamedFieldsOfAnySource() throws IOException {
    long seed = Long.getLong("seed", 1);
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 5000; round++) {
      ObjectNode source = object(random, 3);
      List<String> names =
          source.propertyStream().map(Map.Entry::getKey).filter(_ -> random.nextBoolean()).toList();
      List<Glob> globs = Stream.concat(names.stream(), Stream.of("absent")).map(Glob::new).toList();
      byte[] bytes =
          (random.nextBoolean() ? source.toString() : source.toPrettyString()).getBytes(UTF_8);

      JsonNode included =
          StrictJson.MAPPER.readTree(new SourceFilter(true, globs, List.of()).apply(bytes));
      JsonNode excluded =
          StrictJson.MAPPER.readTree(new SourceFilter(true, List.of(), globs).apply(bytes));

      assertThat(included)
          .as("seed %d: %s", seed, source)
          .isEqualTo(source.deepCopy().retain(names));
      assertThat(excluded)
          .as("seed %d: %s", seed, source)
          .isEqualTo(source.deepCopy().without(names));
    }
  }

  private static ObjectNode object(SplittableRandom random, int depth) {
    ObjectNode object = StrictJson.newObject();
    for (int fields = random.nextInt(5); fields > 0; fields--) {
      object.set("k" + text(random), value(random, depth - 1));
    }
    return object;
  }

  private static JsonNode value(SplittableRandom random, int depth) {
    return switch (random.nextInt(depth > 0 ? 5 : 3)) {
      case 0 -> TextNode.valueOf(text(random));
      case 1 -> IntNode.valueOf(random.nextInt());
      case 2 -> NullNode.getInstance();
      case 3 -> object(random, depth);
      default ->
          StrictJson.MAPPER.createArrayNode().addAll(object(random, depth).valueStream().toList());
    };
  }

  private static String text(SplittableRandom random) {
    return random
        .ints(random.nextInt(8), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
