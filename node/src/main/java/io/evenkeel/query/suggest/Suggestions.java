package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.LinkedHashMap;
import java.util.Map;

/** The answer to a search's {@code suggest}. */
public record Suggestions(Map<String, Suggested> byName) {
  private static final int MOST_SUGGESTERS = 10;
  private static final int LONGEST_TEXT = 20_000;

  public static Suggestions parse(ParseContext context, Options suggest) {
    String common = suggest.optionalText("text");
    if (suggest.remaining().size() > MOST_SUGGESTERS) {
      throw suggest.error("is limited to " + MOST_SUGGESTERS + " suggesters");
    }
    Map<String, Suggested> all = new LinkedHashMap<>();
    for (String name : suggest.remaining()) {
      Options suggester = suggest.object(name);
      String own = suggester.optionalText(suggester.has("prefix") ? "prefix" : "text");
      String text = own == null ? common : own;
      String type = suggester.soleRemaining("suggester");
      if (text == null || text.length() > LONGEST_TEXT) {
        throw suggester.error(
            "needs a [text] or [prefix] of up to " + LONGEST_TEXT + " characters");
      }
      Options options = suggester.object(type);
      all.put(
          name,
          switch (type) {
            case "term" -> {
              ArrayNode entries = StrictJson.MAPPER.createArrayNode();
              new TermSuggester(context, options).suggest(Surrogates.mended(text), entries);
              yield new Suggested.Terms(type, entries);
            }
            case "phrase" -> {
              ArrayNode entries = StrictJson.MAPPER.createArrayNode();
              new PhraseSuggester(context, options).suggest(Surrogates.mended(text), entries);
              yield new Suggested.Terms(type, entries);
            }
            case "completion" ->
                new CompletionSuggester(context, options).suggest(Surrogates.mended(text));
            default -> throw suggest.error("does not support the suggester [" + type + "]");
          });
      options.finish();
    }
    return new Suggestions(all);
  }

  /** Adds an entry, and returns its list of options. */
  static ArrayNode entry(ArrayNode entries, String text, int start, int end) {
    return entries
        .addObject()
        .put("text", text)
        .put("offset", start)
        .put("length", end - start)
        .putArray("options");
  }
}
