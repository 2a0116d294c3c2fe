package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.index.LuceneReference;
import io.evenkeel.index.SegmentStatistics;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.Partial;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Listings dealt to in-memory indexes, searched as a router would: by plan, wire and merge. */
final class SmallCluster {
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  private final Schema schema;
  private final List<String> listings;
  private final List<Server> servers = new ArrayList<>();
  private final TermStatistics statistics;

  SmallCluster(Schema schema, List<String> listings, int serverCount) throws IOException {
    this.schema = schema;
    this.listings = listings;
    List<LiveSegment> all = new ArrayList<>();
    boolean flat =
        schema.leaves().stream().allMatch(field -> schema.nestedAbove(field.path()).isEmpty());
    for (int server = 0; server < serverCount; server++) {
      List<Listing> own = new ArrayList<>();
      for (int i = server; i < listings.size(); i += serverCount) {
        assertThat(schema.check(listing(i).source()).newFields()).isNull();
        own.add(listing(i));
      }
      int inBase = serverCount == 1 ? own.size() : own.size() / 2;
      var segments =
          new ArrayList<>(SmallIndex.folded(SmallIndex.deltas(schema, own.subList(0, inBase))));
      segments.addAll(SmallIndex.deltas(schema, own.subList(inBase, own.size())));
      servers.add(new Server(flat ? new LuceneReference(schema, own) : null, segments));
      all.addAll(segments);
    }
    statistics = new SegmentStatistics(all);
  }

  Listing listing(int number) {
    String id = String.valueOf(number);
    byte[] source = listings.get(number).getBytes(UTF_8);
    return new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 0, Owner.of(0));
  }

  SearchRequest parse(String body) {
    return new SearchParser("fixture", schema, statistics, 1_800_000_000_000L)
        .search(body.getBytes(UTF_8), Map.of());
  }

  Partial run(Plan plan) throws IOException {
    Plan sent = PLANS.decode(PLANS.encode(plan));
    List<AnswerMerger.Input> inputs = new ArrayList<>();
    for (Server server : servers) {
      var writer = new AnswerWriter(new Glossary());
      writer.begin(sent);
      writer.write(server.search(sent));
      writer.end();
      PackedAnswers answers = writer.finish();
      Glossary.Supplement values = answers.supplement(Glossary.Known.NOTHING);
      inputs.add(new AnswerMerger.Input(answers.bytes(), new PeerGlossary().with(values)));
    }
    return new AnswerMerger().merge(inputs, new int[] {plan.topN()}).read(0, plan);
  }

  /** The response to a search, or an object with only a {@code status} if it is refused. */
  JsonNode search(String body) throws IOException {
    var out = new StringWriter();
    try (JsonGenerator json = StrictJson.MAPPER.createGenerator(out)) {
      SearchRequest request = parse(body);
      write(request, run(request.plan()), json);
    } catch (ApiException e) {
      return StrictJson.newObject().put("status", e.status()).put("reason", e.reason());
    }

    return Fixture.json(out.toString());
  }

  private void write(SearchRequest request, Partial merged, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeObjectFieldStart("hits");
    json.writeObjectField("total", Map.of("value", merged.total()));
    json.writeArrayFieldStart("hits");
    for (Hit hit : merged.hits().stream().skip(request.from()).toList()) {
      byte[] source = listings.get(Integer.parseInt(hit.id())).getBytes(UTF_8);
      json.writeStartObject();
      json.writeStringField("_id", hit.id());
      json.writeObjectField("_score", request.plan().scored() ? Float.valueOf(hit.score()) : null);
      if (request.source().enabled()) {
        json.writeFieldName("_source");
        json.writeRawValue(new String(request.source().apply(source), UTF_8));
      }
      request.writeSort(hit, request.sortFields().size(), json);
      request.writeHighlight(source, json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
    request.writeAggregations(
        merged, true, (_, _) -> fail("only a real cluster shows these hits"), json);
    json.writeEndObject();
  }

  /**
   * Answers by the kernel, and without nested fields requires Lucene to find the same listings and
   * scores.
   */
  private record Server(@Nullable LuceneReference lucene, List<LiveSegment> segments) {
    Partial search(Plan plan) {
      if (lucene == null) {
        return SmallIndex.search(segments, plan);
      }
      assertThat(
              SmallIndex.search(segments, Plan.of(plan.query(), 10_000)).hits().stream()
                  .collect(Collectors.toMap(Hit::id, Hit::score)))
          .as("the kernel's scores")
          .isEqualTo(lucene.scores(plan.query()));
      return SmallIndex.search(segments, plan);
    }
  }
}
