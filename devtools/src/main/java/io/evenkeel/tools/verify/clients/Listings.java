package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.history.AnchorQuestion;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The JSON of a run's listings and searches. All kinds share common words, so all get moved.
 *
 * @param index the name of the index that holds them
 */
public record Listings(String index, String run, int anchors) {
  public static final String OWN_INDEX = "verify";

  static final String FIELDS =
      """
      "text": {"type": "text"}, "key": {"type": "keyword"}, "number": {"type": "long"}""";

  /** Each object is named for the kind of block whose fields it takes. */
  static final String OBJECTS =
      """
      "dynamic_fields": {"type": "object", "dynamic": true},
      "strict_fields": {"type": "object", "dynamic": "strict"},
      "lax_fields": {"type": "object", "dynamic": false}""";

  static final String NESTED =
      """
      "places": {"type": "nested", "properties": {"city": {"type": "keyword"}}}""";

  /** Each listing of the run's own index has this word of a nested field, and one other. */
  static final String NESTED_WORD = "places.city=anywhere";

  private static final int CITIES = 4;
  private static final int VOCABULARY = 200;
  private static final int COMMON_WORDS = 30;

  /** More than a block ever holds, and few enough for the path of cheap searches. */
  static final int BLOCK_LIMIT = 100;

  /** Whether the index belongs to others, and may be far too large to export or count. */
  boolean isGuest() {
    return !index.equals(OWN_INDEX);
  }

  String path(String endpoint) {
    return "/" + Request.escape(index) + endpoint;
  }

  ObjectNode changing(WriteIntent change) {
    String id = change.id();
    String block = WriteIntent.blockOf(id);
    ObjectNode listing =
        listing(id, shaded(block, WriteIntent.shadeOf(change.revision())), id, change.revision());
    if (BlockKind.of(block).hasOwnField()) {
      listing.putObject(objectOf(block)).put(block, 1);
    }
    return listing;
  }

  /** Adds a block's own field. */
  static String mappingOf(String block) {
    return "{\"properties\": {\"%s\": {\"properties\": {\"%s\": {\"type\": \"keyword\"}}}}}"
        .formatted(objectOf(block), block);
  }

  private static String objectOf(String block) {
    return BlockKind.of(block) + "_fields";
  }

  static String shaded(String block, int shade) {
    return shade == WriteIntent.ANY_SHADE ? block : block + " shade" + shade;
  }

  String anchorId(int number) {
    return run + "anchor-" + number;
  }

  String anchor(int number) {
    int slice = AnchorQuestion.sliceOf(number);
    String words = "%sanchor slice%d".formatted(run, slice);
    return listing(anchorId(number), words, Integer.toString(slice), number).toString();
  }

  String ballast(String id) {
    return listing(id, run + "ballast", "ballast", 0).toString();
  }

  String search(String block, int shade, int size) {
    return """
    {"query": %s, "size": %d, "version": true, "track_total_hits": true, "_source": ["number", "key"],
     "aggs": {"keys": {"terms": {"field": "key", "size": %d}}}}"""
        .formatted(query(block, shade), size, BLOCK_LIMIT);
  }

  String count(String block, int shade) {
    return "{\"query\": " + query(block, shade) + "}";
  }

  /** Only plain blocks are searched by shade. */
  private String query(String block, int shade) {
    return switch (BlockKind.of(block)) {
      // Every revision passes the filter, which servers cache and must keep up to date.
      case PLAIN, POSTED, ALIASED, RACED ->
          """
          {"bool": {"must": %s, "filter": [{"range": {"number": {"gte": 1}}}%s]}}"""
              .formatted(allOf(shaded(block, shade)), isGuest() ? "" : ", " + having(NESTED_WORD));
      case DYNAMIC, STRICT, LAX -> "{\"term\": {\"%s.%s\": 1}}".formatted(objectOf(block), block);
      case SOLE -> "{\"match_all\": {}}";
    };
  }

  /** For {@code _count} if the question wants neither hits nor facets, else for {@code _search}. */
  String census(AnchorQuestion question) {
    String slice = question.slice() == AnchorQuestion.ALL ? "" : " slice" + question.slice();
    String query = allOf(run + "anchor" + slice);
    if (isCount(question)) {
      return "{\"query\": " + query + "}";
    }
    String facet = ", \"aggs\": {\"keys\": {\"terms\": {\"field\": \"key\", \"size\": 100}}}";
    return """
    {"query": %s, "size": %d, %s, "track_total_hits": true, "_source": ["number"]%s}"""
        .formatted(query, question.size(), order(question), question.faceted() ? facet : "");
  }

  private static String order(AnchorQuestion question) {
    String byNumber = "{\"number\": \"desc\"}";
    return switch (question.shape()) {
      case PLAIN -> "\"sort\": [%s]".formatted(byNumber);
      case SCORED -> "\"sort\": [\"_score\", %s]".formatted(byNumber);
      case COSTLY -> "\"sort\": [%s, \"key\"]".formatted(byNumber);
      case PAGED -> "\"sort\": [%s], \"search_after\": [%d]".formatted(byNumber, question.cursor());
    };
  }

  /** The words that all kinds of listing share. */
  static Stream<String> vocabulary() {
    return IntStream.range(0, VOCABULARY).mapToObj(Listings::word);
  }

  private static String word(int rank) {
    return "word" + rank;
  }

  static boolean isCount(AnchorQuestion question) {
    return question.size() == 0 && !question.faceted();
  }

  /** The query for a word as the balance report spells it. */
  static String having(String word) {
    String[] parts = word.split("=", 2);
    var term =
        Map.of("term", parts.length == 2 ? Map.of(parts[0], parts[1]) : Map.of("text", word));
    Object query =
        word.startsWith("places.")
            ? Map.of("nested", Map.of("path", "places", "query", term))
            : term;
    return ClientJson.MAPPER.valueToTree(query).toString();
  }

  static String allOf(String words) {
    return "{\"match\": {\"text\": {\"query\": \"%s\", \"operator\": \"and\"}}}".formatted(words);
  }

  private ObjectNode listing(String id, String words, String key, long number) {
    String common =
        new SplittableRandom(id.hashCode())
            .doubles(COMMON_WORDS)
            .mapToObj(draw -> " " + word((int) (draw * draw * VOCABULARY)))
            .collect(Collectors.joining());
    ObjectNode listing =
        ClientJson.object().put("text", words + common).put("key", key).put("number", number);
    if (!isGuest()) {
      ArrayNode places = listing.putArray("places");
      places.addObject().put("city", "city" + Math.floorMod(id.hashCode(), CITIES));
      places.addObject().put("city", "anywhere");
    }
    return listing;
  }
}
