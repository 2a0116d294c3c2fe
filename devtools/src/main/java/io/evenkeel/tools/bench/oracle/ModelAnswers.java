package io.evenkeel.tools.bench.oracle;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Search.Facet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Answers searches as an engine should, by reading a small corpus through. */
public final class ModelAnswers {
  private record Hit(Candidate listing, double key) {}

  private final ExpectedOrder ranking;
  private final List<Candidate> listings;

  public ModelAnswers(Corpus corpus) {
    ranking = ExpectedOrder.of(corpus);
    listings =
        LongStream.range(0, corpus.size()).mapToObj(corpus::job).map(Candidate::new).toList();
  }

  public ObjectNode answer(Search search) {
    List<Candidate> matches = listings.stream().filter(each -> each.mustMatch(search)).toList();
    ObjectNode body = ClientJson.object();
    body.putObject("_shards").put("total", 1).put("successful", 1).put("failed", 0);
    body.withObject("/hits/total").put("value", matches.size()).put("relation", "eq");
    ArrayNode hits = body.withArray("/hits/hits");
    matches.stream()
        .filter(match -> match.followsCursor(search))
        .map(match -> new Hit(match, ranking.key(search, match)))
        .sorted(Comparator.comparingDouble(Hit::key).reversed())
        .skip(search.from())
        .limit(search.size())
        .forEach(hit -> hits.add(render(hit)));
    for (Facet facet : search.facets()) {
      putBuckets(facet, matches, body.withArray("/aggregations/" + facet.name() + "/buckets"));
    }
    return body;
  }

  private static ObjectNode render(Hit hit) {
    var source = (ObjectNode) ClientJson.parse(hit.listing().job().json());
    return ClientJson.object()
        .put("_id", hit.listing().job().id())
        .put("_score", hit.key())
        .set("_source", source.retain(Search.SHOWN_FIELDS));
  }

  private static void putBuckets(Facet facet, List<Candidate> matches, ArrayNode buckets) {
    List<String> keys = FacetBounds.keysOf(facet);
    Map<Integer, Long> counts =
        matches.stream()
            .collect(groupingBy(match -> FacetBounds.bucketOf(facet, match.job()), counting()));
    IntStream.range(0, keys.size())
        .boxed()
        .filter(counts::containsKey)
        .sorted(Comparator.comparingLong(bucket -> -counts.getOrDefault(bucket, 0L)))
        .limit(facet instanceof Facet.Top top ? top.size() : keys.size())
        .forEach(
            bucket ->
                buckets
                    .addObject()
                    .put("key", keys.get(bucket))
                    .put("doc_count", counts.get(bucket)));
  }
}
