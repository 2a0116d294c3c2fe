package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A random listing, with few distinct values so that matches and ties are common. */
record Sample(
    Map<String, List<String>> terms,
    Map<String, List<Long>> numbers,
    Map<String, List<double[]>> points) {

  static final List<String> TEXTS = List.of("title", "body");
  static final List<String> KEYWORDS = List.of("kind", "tags");
  static final List<String> NUMBERS = List.of("pay", "sizes");
  static final List<String> POINTS = List.of("place", "stops");
  static final String MAPPINGS =
      """
      {"properties": {
        "title": {"type": "text"}, "body": {"type": "text"},
        "kind": {"type": "keyword"}, "tags": {"type": "keyword"},
        "pay": {"type": "long"}, "sizes": {"type": "long"},
        "place": {"type": "geo_point"}, "stops": {"type": "geo_point"}}}
      """;

  private static final double[][] CITIES = {{40.7, -74}, {41, -73.5}, {-17, 179.99}, {89.9, 10}};

  static Sample random(Random random) {
    List<String> body =
        random.nextInt(100) == 0
            ? some(200 + random.nextInt(400), () -> "w" + random.nextInt(2))
            : some(random.nextInt(40), () -> word(random));
    return new Sample(
        Map.of(
            "title", some(random.nextInt(4), () -> word(random)),
            "body", body,
            "kind", some(Math.min(1, random.nextInt(8)), () -> keyword(random)),
            "tags", some(random.nextInt(4), () -> keyword(random))),
        Map.of(
            "pay", some(Math.min(1, random.nextInt(8)), () -> number(random)),
            "sizes", some(random.nextInt(4), () -> number(random))),
        Map.of(
            "place", some(Math.min(1, random.nextInt(8)), () -> point(random)),
            "stops", some(random.nextInt(3), () -> point(random))));
  }

  Sample withId(String id) {
    var withId = new HashMap<>(terms);
    withId.put("_id", List.of(id));
    return new Sample(withId, numbers, points);
  }

  static String word(Random random) {
    return "w" + (int) (Math.pow(300, random.nextDouble()) - 1);
  }

  static String keyword(Random random) {
    return "k" + (int) (Math.pow(40, random.nextDouble()) - 1);
  }

  static long number(Random random) {
    return random.nextBoolean() ? random.nextInt(20) * 100 : random.nextInt(2200) - 200;
  }

  static double[] point(Random random) {
    double[] city = CITIES[random.nextInt(1 + random.nextInt(CITIES.length))];
    double spread = random.nextInt(3) * 0.2;
    return new double[] {
      Math.min(90, city[0] + spread * random.nextGaussian()),
      Math.IEEEremainder(city[1] + spread * random.nextGaussian(), 360)
    };
  }

  static <T> List<T> some(int count, Supplier<T> values) {
    return Stream.generate(values).limit(count).toList();
  }

  byte[] json() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    TEXTS.forEach(field -> json.put(field, String.join(" ", terms.get(field))));
    KEYWORDS.forEach(field -> terms.get(field).forEach(json.putArray(field)::add));
    NUMBERS.forEach(field -> numbers.get(field).forEach(json.putArray(field)::add));
    for (String field : POINTS) {
      var array = json.putArray(field);
      points.get(field).forEach(at -> array.addObject().put("lat", at[0]).put("lon", at[1]));
    }
    return json.toString().getBytes(UTF_8);
  }
}
