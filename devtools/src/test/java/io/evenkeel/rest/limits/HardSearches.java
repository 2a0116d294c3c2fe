package io.evenkeel.rest.limits;

import static io.evenkeel.rest.limits.Repeated.list;
import static io.evenkeel.rest.limits.Repeated.words;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** Searches at the documented limits, for each kind of query and aggregation, and their index. */
final class HardSearches {
  static final int LISTINGS = 1200;
  static final int LARGE_LISTINGS = 24;

  static final String DEFINITION =
      """
      {'mappings':{'properties':{
        'text':{'type':'text'},'board':{'type':'keyword'},'tag':{'type':'keyword'},
        'firm':{'type':'keyword'},'absent':{'type':'keyword'},'pay':{'type':'long'},
        'days':{'type':'date'},'at':{'type':'geo_point'},'rank':{'type':'rank_feature'},
        'codes':{'type':'keyword','index':false,'doc_values':false},
        'vector':{'type':'knn_vector','dimension':2},'typed':{'type':'completion'},
        'sites':{'type':'nested','properties':{'n':{'type':'long'}}}}}}
      """;

  static final String LARGE_LISTING =
      "{'text':'"
          + "nurse "
          + words(400_000, "a")
          + "','days':["
          + list(10_000, "#")
          + "],'codes':["
          + list(200_000, "'a'")
          + "]}";

  /** It takes most of a server's room for large plans and of a router's for requests. */
  static final String ROOMY =
      "'size':10000,'query':{'terms':{'tag':["
          + list(65_536, "'absent#'")
          + "]}},'aggs':{"
          + list(5, "'a#':{'top_hits':{}}")
          + "}";

  private static final String ALL = "{'match_all':{}}";
  private static final String LONG = "x".repeat(40_000);
  private static final String BY_PAY = "'histogram':{'field':'pay','interval':1}";
  private static final String BY_TAG = "'terms':{'field':'tag','size':10000}";
  private static final String PERCENTILES =
      "'percentiles':{'field':'days','percents':[" + list(200, "0.#1") + "]}";

  static final Map<String, String> QUERIES =
      Map.ofEntries(
          entry(
              "bool",
              any(
                  50,
                  "{'bool':{'must':{'term':{'tag':'t#'}},'should':".repeat(17)
                      + ALL
                      + "}}".repeat(17))),
          entry(
              "dis_max", "{'dis_max':{'queries':[" + list(1000, "{'match':{'text':'w#'}}") + "]}}"),
          entry(
              "constant_score",
              any(500, "{'constant_score':{'filter':{'range':{'pay':{'gt':#}}}}}")),
          entry(
              "function_score",
              "{'function_score':{'functions':["
                  + list(900, "{'gauss':{'at':{'origin':'0,0.#','scale':'500km'}}}")
                  + "]}}"),
          entry(
              "nested",
              any(
                  10,
                  "{'nested':{'path':'sites','query':"
                      + ALL
                      + ",'inner_hits':{'name':'n#','size':100}}}")),
          entry(
              "query_string",
              "{'query_string':{'default_field':'text','query':'" + words(40, "w#* w#~1") + "'}}"),
          entry(
              "simple_query_string",
              "{'simple_query_string':{'fields':['text'],'query':'"
                  + words(300, "(w# | -r#)")
                  + "'}}"),
          entry(
              "boosting",
              any(
                  300,
                  "{'boosting':{'positive':"
                      + ALL
                      + ",'negative':{'term':{'pay':#}},'negative_boost':0.5}}")),
          entry(
              "rank_feature",
              any(500, "{'rank_feature':{'field':'rank','saturation':{'pivot':1#}}}")),
          entry("regexp", any(100, "{'regexp':{'tag':'.*#.{3}'}}")),
          entry(
              "terms_set",
              any(
                  3,
                  "{'terms_set':{'tag':{'minimum_should_match_field':'pay','terms':["
                      + list(250, "'#'")
                      + "]}}}")),
          entry(
              "script",
              any(
                  16,
                  "{'script':{'script':'"
                      + "doc.tag.contains(doc.firm.size())||".repeat(100)
                      + "#<0'}}")),
          entry(
              "script_score",
              any(
                  15,
                  "{'script_score':{'query':"
                      + ALL
                      + ",'script':'double s=#;"
                      + "s+=Math.log1p(s+doc.pay.size());".repeat(200)
                      + "s'}}")),
          entry(
              "more_like_this",
              any(
                  2,
                  "{'more_like_this':{'fields':['text','tag'],'min_term_freq':1,'like':["
                      + list(100, "{'_id':'#'}")
                      + "]}}")),
          entry("knn", any(20, "{'knn':{'vector':{'vector':[#,1],'k':10000}}}")),
          entry(
              "hybrid",
              "{'hybrid':{'queries':["
                  + list(5, "{'match':{'text':'" + words(200, "w#") + "'}}")
                  + "]}}"),
          entry(
              "wrapper",
              "{'wrapper':{'query':'"
                  + Base64.getEncoder()
                      .encodeToString(
                          ("{\"terms\":{\"pay\":[" + list(65_536, "#") + "]}}").getBytes(UTF_8))
                  + "'}}"),
          entry(
              "multi_match",
              "{'multi_match':{'type':'cross_fields','fields':['text','tag'],'query':'"
                  + words(1000, "w#")
                  + "'}}"),
          entry(
              "match",
              "{'match':{'text':{'minimum_should_match':'10%','query':'"
                  + words(1024, "w#")
                  + "'}}}"),
          entry(
              "match_phrase",
              any(300, "{'match_phrase':{'text':{'query':'nurse w1 nurse','slop':#}}}")),
          entry(
              "match_phrase_prefix",
              any(32, "{'match_phrase_prefix':{'text':{'query':'nurse w','slop':#}}}")),
          entry("match_bool_prefix", any(16, "{'match_bool_prefix':{'text':'w# r'}}")),
          entry(
              "term",
              any(
                  100,
                  "{'term':{'tag':{'case_insensitive':true,'value':'#" + "t".repeat(400) + "'}}}")),
          entry(
              "fuzzy",
              any(60, "{'fuzzy':{'tag':{'value':'t#_1','fuzziness':2,'max_expansions':1000}}}")),
          entry("prefix", any(120, "{'prefix':{'tag':{'value':'t','boost':1#}}}")),
          entry("wildcard", any(120, "{'wildcard':{'tag':'*#*'}}")),
          entry("range", any(120, "{'range':{'tag':{'gt':'a#'}}}")),
          entry("match_all", any(1000, "{'match_all':{'boost':#}}")),
          entry("match_none", any(1000, "{'match_none':{}}")),
          entry("terms", any(2, "{'terms':{'tag':[" + list(56_000, "'#'") + "]}}")),
          entry("ids", "{'ids':{'values':[" + list(65_536, "'#'") + "]}}"),
          entry(
              "exists", any(1000, "{'exists':{'field':'tag','_name':'#" + "x".repeat(900) + "'}}")),
          entry("geo_distance", any(1000, "{'geo_distance':{'at':'4,4','distance':'1#km'}}")),
          entry(
              "geo_polygon",
              any(50, "{'geo_polygon':{'at':{'points':[" + list(490, "[0.#,0],[9,8.#]") + "]}}}")),
          entry(
              "geo_bounding_box",
              any(1000, "{'geo_bounding_box':{'at':{'top':1.#,'bottom':0,'left':0,'right':1}}}")));

  static final Map<String, String> AGGREGATIONS =
      Map.ofEntries(
          entry("terms", "'terms':{'field':'absent','min_doc_count':1}"),
          entry("histogram", BY_PAY),
          entry(
              "date_histogram",
              "'date_histogram':{'field':'days','calendar_interval':'day','time_zone':'Europe/London'}"),
          entry("nested", "'nested':{'path':'sites'}"),
          entry("range", "'range':{'field':'pay','ranges':[" + list(500, "{'from':#}") + "]}"),
          entry(
              "date_range",
              "'date_range':{'field':'days','ranges':[" + list(500, "{'from':#}") + "]}"),
          entry("filter", "'filter':{'match_phrase':{'text':'nurse w#'}}"),
          entry(
              "filters",
              "'filters':{'filters':{" + list(8, "'#" + "x".repeat(1000) + "':" + ALL) + "}}"),
          entry("missing", "'missing':{'field':'absent'}"),
          entry("min", "'min':{'field':'days'}"),
          entry("max", "'max':{'field':'days'}"),
          entry("avg", "'avg':{'field':'days'}"),
          entry("sum", "'sum':{'field':'days'}"),
          entry("stats", "'stats':{'field':'days'}"),
          entry("cardinality", "'cardinality':{'field':'tag','precision_threshold':40000}"),
          entry("percentiles", PERCENTILES),
          entry("value_count", "'value_count':{'field':'days'}"),
          entry("geotile_grid", "'geotile_grid':{'field':'at','precision':29}"),
          entry(
              "geo_distance",
              "'geo_distance':{'field':'at','origin':'0,0','ranges':["
                  + list(10, "{'from':#}")
                  + "]}"),
          entry("top_hits", "'top_hits':{'size':100}"));

  private HardSearches() {}

  /** The fields of each search's body, by the kind that it tries. */
  static SortedMap<String, String> all() {
    var all = new TreeMap<String, String>();
    QUERIES.forEach((kind, query) -> all.put("query " + kind, "'size':1000,'query':" + query));
    AGGREGATIONS.forEach((kind, each) -> all.put("aggregation " + kind, within(BY_TAG, 99, each)));
    all.put("aggregation global", within("'global':{}", 99, BY_TAG));
    all.put(
        "aggregation composite",
        within(
            "'composite':{'size':10000,'sources':["
                + list(4, "{'s#':{'terms':{'field':'tag'}}}")
                + "]}",
            1,
            BY_TAG));
    all.put(
        "aggregation reverse_nested",
        within(
            "'nested':{'path':'sites'}",
            1,
            "'terms':{'field':'sites.n','size':100},'aggs':{"
                + list(98, "'r#':{'reverse_nested':{}}")
                + "}"));
    all.put("empty buckets", within(BY_PAY, 99, PERCENTILES));
    all.put("long names", within(BY_PAY, 20, "'meta':{'a':'" + LONG + "'},'min':{'field':'pay'}"));
    all.put(
        "empty facets",
        within(
            "'terms':{'field':'board'}",
            1,
            "'terms':{'field':'tag','shard_size':20000},'aggs':{"
                + list(12, "'f#':{'terms':{'field':'absent'}}")
                + "}"));
    all.put(
        "repeated query",
        "'query':"
            + any(1000, "{'terms':{'tag':[" + list(70, "'#'") + ",'t#']}}")
            + ",'aggs':{"
            + list(60, "'a#':{'top_hits':{}}")
            + "}");
    String large = list(LARGE_LISTINGS, "{'_id':'large#'}");
    all.put(
        "large examples",
        "'query':{'more_like_this':{'fields':['firm'],'like':["
            + large
            + "],'unlike':["
            + large
            + "]}}");
    String ofLarge = "'query':{'ids':{'values':['large0']}},";
    all.put(
        "many formats",
        ofLarge
            + "'docvalue_fields':["
            + list(1000, "{'field':'days','format':'yyyy" + "-".repeat(240) + "#'}")
            + "]");
    all.put(
        "long tags",
        "'size':1,'query':{'match':{'text':'a'}},'highlight':{'pre_tags':['"
            + "é看".repeat(95)
            + "'],'number_of_fragments':0,'fields':{'text':{}}}");
    all.put("explanations", "'size':5,'explain':true,'query':" + QUERIES.get("match"));
    all.put("long explanations", "'size':5,'explain':true,'query':" + QUERIES.get("ids"));
    all.put(
        "collapse",
        "'size':100,'collapse':{'field':'firm','inner_hits':["
            + list(10, "{'name':'n#','size':10}")
            + "]},'post_filter':{'ids':{'values':["
            + list(20_000, "'#'")
            + "]}}");
    all.put(
        "sort",
        "'size':1000,'sort':["
            + list(16, "{'_geo_distance':{'at':[" + list(100, "[0.#,0]") + "]}}")
            + "]");
    all.put(
        "rescore",
        "'rescore':["
            + list(20, "{'window_size':10000,'query':{'rescore_query':" + ALL + "}}")
            + "]");
    all.put(
        "term suggester",
        "'suggest':{"
            + list(10, "'s#':{'text':'" + words(20, "nurse#") + "','term':{'field':'text'}}")
            + "}");
    all.put(
        "completion suggester",
        "'suggest':{"
            + list(10, "'s#':{'prefix':'n','completion':{'field':'typed','size':100}}")
            + "}");
    return all;
  }

  static String listing(int number, Random random) {
    return "{'text':'%s r%d','board':['a','b','c'],'tag':[%s],'firm':'f%d','pay':%d,'days':[%s],'at':[%s],'rank':%d,'vector':[%d,1],'typed':'nurse %d','sites':[%s]}"
        .formatted(
            words(200, "nurse w#"),
            number,
            list(50, "'t" + number + "_#'"),
            number % 100,
            random.nextInt(60_000),
            list(5, "1#00000000"),
            list(5, "[" + random.nextInt(9) + ".#," + random.nextInt(9) + "]"),
            1 + number,
            number,
            number,
            list(20, "{'n':#}"));
  }

  private static String any(int copies, String query) {
    return "{'bool':{'should':[" + list(copies, query) + "]}}";
  }

  private static String within(String outer, int copies, String inner) {
    return "'size':0,'aggs':{'outer':{"
        + outer
        + ",'aggs':{"
        + list(copies, "'a#':{" + inner + "}")
        + "}}}";
  }
}
