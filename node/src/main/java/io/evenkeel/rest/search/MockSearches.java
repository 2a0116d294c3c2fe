package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.http.HttpWarmUp;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Made-up searches of the common kinds, and a route that parses them and renders made-up hits. A
 * starting router rehearses with them. No client can reach the route.
 */
public final class MockSearches {
  private static final String MAPPING =
      """
      {"mappings": {"properties": {"title": {"type": "text"}, "text": {"type": "text"},
        "city": {"type": "keyword"}, "remote": {"type": "boolean"}, "salary": {"type": "integer"},
        "posted": {"type": "date"}, "place": {"type": "geo_point"}}}}""";

  // The three lists' lengths share no factor, so counting up meets every combination.
  private static final List<String> QUERIES =
      List.of(
          "{'multi_match':{'query':'Night nurse','operator':'and','fields':['title^3','text']}}",
          "{'multi_match':{'query':'driver','fields':['title^3','text']}}",
          "{'multi_match':{'query':'line cook','type':'phrase','fields':['title','text']}}",
          "{'match':{'text':{'query':'senior Java developer'}}}",
          "{'match':{'title':'teacher'}}",
          "{'match_phrase':{'title':'store manager'}}",
          "{'match_all':{}}");
  private static final List<String> FILTERS =
      List.of(
          "{'geo_distance':{'distance':'25km','place':{'lat':30.2672,'lon':-97.7431}}}",
          "{'range':{'posted':{'gte':'2026-01-31T08:30:00.250Z'}}},{'term':{'remote':true}}",
          "{'range':{'salary':{'gte':40000}}},{'term':{'city':'Austin'}}",
          "{'range':{'posted':{'gte':'now-7d/d'}}},{'exists':{'field':'salary'}}",
          "{'terms':{'city':['Austin','Dallas']}}");
  private static final List<String> EXTRAS =
      List.of(
          "'track_total_hits':true",
          "'sort':[{'posted':'desc'}],'from':10",
          "'aggs':{'a':{'terms':{'field':'city','size':3}}}",
          "'aggs':{'a':{'range':{'field':'salary','ranges':[{'to':9},{'key':'b','from':9}]}}}");
  private static final List<String> CITIES = List.of("Austin", "Dallas", "El Paso", "Waco");

  private final Schema schema = Schema.parse(Schema.define(MAPPING.getBytes(UTF_8)));
  private final byte[] source = "{\"title\":\"Night nurse\",\"salary\":52000}".getBytes(UTF_8);

  private static String body(int number) {
    return ("{'query':{'bool':{'must':["
            + pick(QUERIES, number)
            + "],'filter':["
            + pick(FILTERS, number)
            + "]}},'size':10,'_source':['title','salary'],"
            + pick(EXTRAS, number)
            + "}")
        .replace('\'', '"');
  }

  private static String pick(List<String> choices, int number) {
    return choices.get(number % choices.size());
  }

  public HttpWarmUp.Script script(int count) {
    Route route =
        Route.immediate("rehearsal", Role.READ, this::answer)
            .on("POST", "/{index}/_search")
            .body(SearchParser.MAX_BODY_BYTES);
    return new HttpWarmUp.Script(route, "/mock/_search", count, MockSearches::body, () -> false);
  }

  private RestResponse answer(RestRequest request) {
    SearchRequest search =
        new SearchParser("mock", schema, new NoStatistics(), 0)
            .search(request.body(), request.params().values());
    var answer = new SearchResponse("mock", result(search));
    SearchResponse.Style style = SearchResponse.Style.of(request.params());
    return RestResponse.object(
        200,
        answer.isQuickToWrite(),
        json -> answer.writeSearch(json, request.elapsedMillis(), style));
  }

  private SearchResult result(SearchRequest search) {
    List<SortValue> sort = Collections.nCopies(search.sortFields().size(), SortValue.of(1L << 40));
    var page = new ArrayList<SearchResult.Shown>();
    for (int i = 0; i < search.size(); i++) {
      var listing = new Listing(0, 0, "job-" + i, source, 1, false, 1, 1, 1, Owner.of(0));
      var hit =
          new Hit(listing.id(), 0, 1, 1, 0, sort.isEmpty() ? 9.7f / (i + 1) : Float.NaN, sort);
      page.add(new SearchResult.Shown(hit, listing, false));
    }
    List<AggPartial> facets = search.plan().aggs().stream().map(MockSearches::facet).toList();
    return new SearchResult(
        search,
        new Partial(1234, List.of(), facets),
        page,
        9.7f,
        3,
        List.of(),
        false,
        -1,
        SearchResult.Inner.NONE);
  }

  private static AggPartial facet(AggPlan plan) {
    return plan instanceof AggPlan.Terms
        ? new AggPartial.Terms(CITIES, new long[] {7, 40, 7, 12}, List.of(), 0, 0)
        : new AggPartial.Buckets(new long[] {5, 8}, List.of());
  }
}
