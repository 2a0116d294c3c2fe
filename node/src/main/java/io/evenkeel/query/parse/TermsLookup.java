package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.List;

/** Where a {@code terms} query finds its values: in a field of one listing, of any index. */
public record TermsLookup(String index, String id, String path) {
  /** The limit on a body does not bound values that are looked up, so that on clauses does. */
  private static final int CHARS_PER_CLAUSE = 16 << 10;

  /** Ends a parsing that lacks a lookup's values. Whoever cannot read them passes it on. */
  public static final class Needed extends ApiException {
    private static final long serialVersionUID = 1;

    private final transient TermsLookup lookup;

    private Needed(TermsLookup lookup) {
      super(
          400,
          "parsing_exception",
          "a [terms] lookup works only in a search or a count, without a scroll or a point in time");
      this.lookup = lookup;
    }

    public TermsLookup lookup() {
      return lookup;
    }
  }

  static List<String> values(Options options, ParseContext context) {
    var lookup = new TermsLookup(options.text("index"), options.text("id"), options.text("path"));
    options.get("routing"); // The id alone finds a listing.
    options.allowOnly("store", "false");
    options.finish();
    List<String> values = context.circumstances().lookedUp().get(lookup);
    if (values == null) {
      throw new Needed(lookup);
    }
    long chars = values.stream().mapToLong(value -> Long.BYTES + value.length()).sum();
    for (long counted = CHARS_PER_CLAUSE; counted <= chars; counted += CHARS_PER_CLAUSE) {
      context.countClause();
    }
    return values;
  }

  /** Its values in a listing's source. */
  public List<String> in(JsonNode source) {
    var values = new ArrayList<String>();
    collect(source, path, values);
    return values;
  }

  /** A key may have dots of its own. */
  private static void collect(JsonNode json, String rest, List<String> values) {
    if (json.isArray()) {
      json.forEach(element -> collect(element, rest, values));
    } else if (json.isObject()) {
      json.forEachEntry(
          (key, value) -> {
            if ((rest + ".").startsWith(key + ".")) {
              collect(value, rest.substring(Math.min(rest.length(), key.length() + 1)), values);
            }
          });
    } else if (rest.isEmpty() && !json.isNull()) {
      values.add(json.asText());
    }
  }
}
