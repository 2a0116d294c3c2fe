package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.Circumstances;
import io.evenkeel.query.parse.NullOptions;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import org.jspecify.annotations.Nullable;

/**
 * A query that bounds a user, as it was read at some time. It is read as a write by query's is, so
 * its matches rest on no estimate, no other search and no option that would be ignored.
 *
 * @param readsClock whether it could have other matches at another time
 */
public record ScopeFilter(Node matches, long atMillis, boolean readsClock) {
  private static final Schema NO_FIELDS = Schema.parse(Schema.define(new byte[0]));

  /** Throws a 400 that says why it cannot bound a user of that index. */
  public static ScopeFilter parse(String index, Schema schema, JsonNode query, long nowMillis) {
    String nullOption = NullOptions.first(query);
    if (nullOption != null) {
      throw ApiException.badRequest("[" + nullOption + "] is null or empty");
    }
    ObjectNode body = StrictJson.newObject().put("size", 0).set("query", query.deepCopy());
    SearchParser.Read read =
        new SearchParser(index, schema, new NoStatistics(), nowMillis)
            .under(Circumstances.NONE.withPurpose(Circumstances.Purpose.WRITE))
            .read(body, null);
    Node matches = read.request().plan().query();
    if (read.request().awaitsPreliminary()) {
      throw ApiException.badRequest("it needs another search before it");
    } else if (Nodes.mayFail(matches)) {
      // Such parts run last, so the user's own could run first, and fail on others' values.
      throw ApiException.badRequest("it has a script, or a function of a field's value");
    }
    return new ScopeFilter(matches, nowMillis, read.context().clock().isRead());
  }

  /** Why it could bound a user of no index, or null if that may depend on the mapping. */
  public static @Nullable String problem(JsonNode query) {
    try {
      var _ = parse("", NO_FIELDS, query, 0);
      return null;
    } catch (ApiException e) {
      return lacksAFieldOrAnalyzer(e) ? null : e.reason();
    }
  }

  /** Functions and analyzers have OpenSearch's types of error, which do not tell. */
  private static boolean lacksAFieldOrAnalyzer(ApiException error) {
    return error.type().equals("query_shard_exception")
        || error.reason().endsWith("] is none")
        || error.reason().endsWith("is not a built-in analyzer");
  }
}
