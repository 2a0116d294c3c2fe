package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.index.SegmentStatistics;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Nested objects give the same answers however they lie: in one part or several, in deltas or
 * folded again and again, and beside those of dead listings.
 */
class NestedLayoutsTest {
  private static final Schema SCHEMA = Fixture.schema("nested/");

  @Test
  void foldedAndDeadListingsChangeNoAnswer() throws IOException {
    var random = new SplittableRandom(1);
    List<JsonNode> places =
        Fixture.listings("nested/").stream()
            .flatMap(listing -> Fixture.json(listing).path("places").valueStream())
            .filter(JsonNode::isObject)
            .toList();
    List<Listing> all = IntStream.range(0, 3000).mapToObj(n -> listing(n, places, random)).toList();
    List<Listing> survivors = all.stream().filter(each -> each.seqNo() % 5 > 1).toList();
    List<LiveSegment> fresh = SmallIndex.deltas(SCHEMA, survivors);

    List<LiveSegment> sources =
        new ArrayList<>(SmallIndex.folded(SmallIndex.deltas(SCHEMA, all.subList(0, 2000))));
    sources.addAll(SmallIndex.deltas(SCHEMA, all.subList(2000, 2900)));
    List<LiveSegment> worn = new ArrayList<>(SmallIndex.folded(without(sources, 0)));
    worn.addAll(SmallIndex.deltas(SCHEMA, all.subList(2900, 3000)));
    worn = without(without(worn, 0), 1);

    assertThat(worn.getFirst().segment().children().get("places")).hasSizeGreaterThan(1);
    var statistics = new SegmentStatistics(fresh);
    assertThat(new SegmentStatistics(worn).sumTotalTermFreq("places.shifts.duty"))
        .isEqualTo(statistics.sumTotalTermFreq("places.shifts.duty"));
    for (String search : answerable()) {
      SearchRequest request =
          new SearchParser("fixture", SCHEMA, statistics, 0)
              .search(search.getBytes(UTF_8), Map.of());
      assertThat(answer(request, worn)).as(search).isEqualTo(answer(request, fresh));
    }
  }

  private static List<Object> answer(SearchRequest request, List<LiveSegment> segments)
      throws IOException {
    Partial found = SmallIndex.search(segments, request.plan());
    var aggregations = new StringWriter();
    try (JsonGenerator json = StrictJson.MAPPER.createGenerator(aggregations)) {
      json.writeStartObject();
      request.writeAggregations(found, false, (_, _) -> {}, json);
    }
    return List.of(found.total(), found.hits(), aggregations.toString());
  }

  private static List<String> answerable() {
    return Fixture.withAnswers("nested/searches.txt", "nested/answers.jsonl")
        .filter(pair -> !Fixture.json((String) pair.get()[1]).has("status"))
        .map(pair -> (String) pair.get()[0])
        .toList();
  }

  private static List<LiveSegment> without(List<LiveSegment> segments, int remainder) {
    return segments.stream()
        .map(live -> live.without(slot -> live.segment().seqNo(slot) % 5 == remainder))
        .toList();
  }

  /** A few listings have so many objects, nearly all empty, that they fill more than a segment. */
  private static Listing listing(int n, List<JsonNode> places, SplittableRandom random) {
    ObjectNode source = StrictJson.newObject().put("n", n).put("employer", "E" + n % 7);
    source.put("title", n % 40 == 2 ? "night nurse" : "chef");
    int count = n % 67 == 0 ? 9000 : random.nextInt(4);
    for (int i = 0; i < count; i++) {
      ObjectNode place =
          i % 3000 < 3
              ? places.get(random.nextInt(places.size())).deepCopy()
              : StrictJson.newObject();
      source
          .withArrayProperty("places")
          .add(place.has("pay") ? place.put("pay", random.nextInt(5000)) : place);
    }
    String id = String.valueOf(n);
    return new Listing(
        1, Hashes.of(id), id, source.toString().getBytes(UTF_8), 1, false, n, 1, 0, Owner.of(0));
  }
}
