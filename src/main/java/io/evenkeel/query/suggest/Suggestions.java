package io.evenkeel.query.suggest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The answer to a search's {@code suggest}. */
public record Suggestions(List<Named> all) {
  /** One suggester's entries, each for a stretch of its text. */
  record Named(String name, String type, ArrayNode entries) {}

  private static final int MOST_SUGGESTERS = 10;
  private static final int LONGEST_TEXT = 20_000;

  /** {@code shown} is what completions show of their listings. */
  public static Suggestions parse(ParseContext context, Options suggest, SourceFilter shown) {
    String common = suggest.optionalText("text");
    if (suggest.remaining().size() > MOST_SUGGESTERS) {
      throw suggest.error("is limited to " + MOST_SUGGESTERS + " suggesters");
    }
    List<Named> all = new ArrayList<>();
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
      ArrayNode entries = StrictJson.MAPPER.createArrayNode();
      switch (type) {
        case "term" ->
            new TermSuggester(context, options).suggest(Surrogates.mended(text), entries);
        case "completion" ->
            new CompletionSuggester(context, options, shown)
                .suggest(Surrogates.mended(text), entries);
        default -> throw suggest.error("does not support the suggester [" + type + "]");
      }
      options.finish();
      all.add(new Named(name, type, entries));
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

  public void write(JsonGenerator json, boolean typedKeys) throws IOException {
    json.writeObjectFieldStart("suggest");
    for (Named each : all) {
      json.writeFieldName(typedKeys ? each.type + "#" + each.name : each.name);
      json.writeRawValue(Surrogates.escaped(each.entries.toString()));
    }
    json.writeEndObject();
  }
}
