package io.evenkeel.rest.limits;

import static io.evenkeel.rest.limits.Repeated.joined;
import static io.evenkeel.rest.limits.Repeated.list;
import static io.evenkeel.rest.limits.Repeated.words;

import io.evenkeel.http.SimHttp.Endpoint;
import io.evenkeel.tools.client.Request;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Requests at the documented limits, for each endpoint that takes a body. They read the index of
 * {@link HardSearches}, and change no index but {@code spare}.
 */
final class HardRequests {
  /** By the route's name, and any further words. Each is made when needed, since some are huge. */
  static final SortedMap<String, Supplier<Request>> ALL = new TreeMap<>();

  private static final String QUERY = "'query':" + HardSearches.QUERIES.get("terms");
  private static final String LISTING = "{'text':'" + words(250_000, "w#") + "'}";
  private static final String FILTER = "'filter':{'ids':{'values':[" + list(240, "'a'") + "]}}";
  private static final String MAPPINGS =
      "{'_meta':{'a':["
          + list(240_000, "{}")
          + "]},'properties':{"
          + list(990, "'f#':{'type':'text'}")
          + "}}";

  static {
    add("index", "PUT /spare/_doc/1", () -> LISTING);
    add("create", "PUT /spare/_create/1", () -> "{'a':[" + list(490_000, "1") + "]}");
    add("update", "POST /spare/_update/0?retry_on_conflict=9", () -> "{'doc':" + LISTING + "}");
    for (String name : new String[] {"bulk", "restore"}) {
      String line = "POST /spare/_" + name;
      add(name, line, () -> joined(250_000, "{'index':{'_id':'#'}}\n{}\n", ""));
      add(
          name + " of 20 MiB",
          line,
          () -> joined(11, "{'index':{'_id':'#'}}\n" + LISTING + "\n", ""));
    }
    add("mget", "POST /jobs/_mget", () -> "{'ids':[" + list(10_000, "'#'") + "]}");
    add(
        "mget of large listings",
        "POST /jobs/_mget",
        () -> "{'ids':[" + list(10_000, "'large0'") + "]}");
    add(
        "mget with filters",
        "POST /jobs/_mget",
        () ->
            "{'docs':["
                + list(10_000, "{'_id':'#','_source':[" + "'*a#*',".repeat(17) + "'pay']}")
                + "]}");
    add(
        "msearch",
        "POST /jobs/_msearch",
        () -> ("{}\n{'query':{'ids':{'values':[" + list(2000, "'#'") + "]}}}\n").repeat(1000));
    add(
        "msearch of large searches",
        "POST /jobs/_msearch",
        () -> ("{}\n{" + QUERY + "}\n").repeat(16));
    add("search", "POST /jobs/_search?scroll=1m", () -> "{'size':10000," + QUERY + "}");
    add("scroll", "POST /_search/scroll", () -> "{'scroll_id':'" + "a".repeat(2 << 20) + "'}");
    add(
        "clear_scroll",
        "DELETE /_search/scroll",
        () -> "{'scroll_id':[" + list(490_000, "'a'") + "]}");
    add("count", "POST /jobs/_count", () -> "{" + QUERY + "}");
    add("explain", "POST /jobs/_explain/large0", () -> "{" + QUERY + "}");
    add("validate_query", "POST /jobs/_validate/query?explain=true", () -> "{" + QUERY + "}");
    add(
        "delete_by_query",
        "POST /spare/_delete_by_query?scroll_size=10000",
        () -> "{" + QUERY + "}");
    add(
        "update_by_query",
        "POST /spare/_update_by_query?scroll_size=10000",
        () -> "{" + QUERY + "}");
    add(
        "reindex",
        "POST /_reindex",
        () ->
            "{'source':{'index':'jobs','size':10000,'_source':['pay']},'dest':{'index':'spare'}}");
    add(
        "analyze",
        "POST /jobs/_analyze",
        () -> "{'text':'" + words(10_000, "a".repeat(20) + "#") + "'}");
    add("create_index", "PUT /other?dry_run=true", () -> "{'mappings':" + MAPPINGS + "}");
    add(
        "simulate_dynamic_templates",
        "POST /_evenkeel/dynamic_templates/_simulate",
        () ->
            "{'dynamic_templates':["
                + list(499, "{'t#':{'match':'*a*#*x','mapping':{}}}")
                + ",{'all':{'mapping':{'type':'keyword'}}}],'fields':{"
                + list(1000, "'" + "a".repeat(1000) + "#':'a'")
                + "}}");
    add("put_mapping", "PUT /spare/_mapping", () -> MAPPINGS);
    add(
        "put_settings",
        "PUT /spare/_settings",
        () -> "{'refresh_interval':'1s'" + " ".repeat(2_000_000) + "}");
    add("redefine", "POST /spare/_redefine", () -> "{'mappings':" + MAPPINGS + "}");
    add(
        "put_alias",
        "PUT /spare/_alias/a",
        () -> "{'filter':{'ids':{'values':[" + list(65_536, "'#'") + "]}}}");
    add(
        "update_aliases",
        "POST /_aliases",
        () ->
            "{'actions':["
                + list(1000, "{'add':{'index':'spare','alias':'a#'," + FILTER + "}}")
                + "]}");
    add(
        "put_search_pipeline",
        "PUT /_search/pipeline/a",
        () -> "{'description':'" + "a".repeat(2_000_000) + "'}");
    String template = "'template':{'mappings':" + MAPPINGS + "}";
    add("put_component_template", "PUT /_component_template/a", () -> "{" + template + "}");
    add(
        "put_index_template",
        "PUT /_index_template/a",
        () -> "{'index_patterns':['a*']," + template + "}");
    add(
        "put_template",
        "PUT /_template/a",
        () -> "{'index_patterns':['b*'],'mappings':" + MAPPINGS + "}");
    add("pin", "PUT /_evenkeel/pinned", HardRequests::pinned);
    add("unpin", "DELETE /_evenkeel/pinned", HardRequests::pinned);
  }

  private HardRequests() {}

  /** Its URL has nearly 16 KiB of patterns, which match nothing. */
  static Request withLongNames(Endpoint endpoint) {
    String path = endpoint.pattern().replaceFirst("\\{\\w+}(?!.*\\{)", list(1500, "*x*y#*"));
    return Request.of(endpoint.method(), filled(path), "");
  }

  /** Its body has the largest tree that the limits allow. */
  static Request withDenseBody(Endpoint endpoint) {
    int objects = Math.min(249_000, endpoint.maxBodyBytes() / 3 - 4);
    String body = "{\"a\":[" + list(objects, "{}") + "]}\n";
    return Request.of(endpoint.method(), filled(endpoint.pattern()), body);
  }

  private static String filled(String pattern) {
    return pattern.replace("{index}", "spare").replaceAll("\\{\\w+}", "absent");
  }

  private static String pinned() {
    return "{'words':[" + list(1000, "'" + "a".repeat(250) + "#'") + "]}";
  }

  private static void add(String kind, String line, Supplier<String> body) {
    String[] parts = line.split(" ", 2);
    ALL.put(kind, () -> Request.of(parts[0], parts[1], body.get().replace('\'', '"')));
  }
}
