package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.analysis.TokenPaths;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;

/**
 * One input of a {@code completion} field. It is indexed as a nested object under the field's name,
 * with the keyword fields that are named here.
 */
public record Suggestion(String text, int weight) {
  /** Its analysed spellings, which a prefix is looked for in. */
  public static final String SPELLING = "_ek_spelling";

  public static final String TEXT = "_ek_text";

  /** Each of its own contexts, as {@link #context} spells it. */
  public static final String CONTEXT = "_ek_context";

  /** Sorts suggestions as they are shown, and holds all that is shown: see {@link #ofRank}. */
  public static final String RANK = "_ek_rank";

  private static final int WEIGHT_DIGITS = 8;
  private static final int MOST_SPELLINGS = 64;

  public static String context(String name, String value) {
    return name + '\0' + Surrogates.mended(value);
  }

  public static Suggestion ofRank(String rank) {
    return new Suggestion(
        rank.substring(rank.lastIndexOf('\0') + 1),
        Integer.MAX_VALUE - HexFormat.fromHexDigits(rank, 0, WEIGHT_DIGITS));
  }

  private String rank(String spelling) {
    return HexFormat.of().toHexDigits(Integer.MAX_VALUE - weight) + spelling + '\0' + text;
  }

  /** The texts of a value that is an object. */
  static List<JsonNode> inputs(JsonNode object) {
    return object.hasNonNull("input") ? StrictJson.oneOrMany(object.get("input")) : List.of();
  }

  /** Indexes a text, or an object with {@code input}, {@code weight} and {@code contexts}. */
  static void read(String path, FieldType.Completion type, JsonNode value, ValueSink sink) {
    try {
      var options =
          new Options(
              value.isObject() ? value : StrictJson.newObject().set("input", value),
              "completion",
              MappingParser.ERROR);
      List<String> inputs = options.texts("input");
      int weight = options.integer("weight", 1, 0, Integer.MAX_VALUE);
      Options given = options.object("contexts");
      List<String> contexts =
          type.contexts().keySet().stream()
              .flatMap(name -> given.texts(name).stream().map(each -> context(name, each)))
              .toList();
      given.finish();
      options.finish();
      for (String input : inputs) {
        String text = Surrogates.mended(input);
        int end = Math.min(text.length(), type.longestInput());
        end += end > 0 && Character.isHighSurrogate(text.charAt(end - 1)) ? 1 : 0;
        new Suggestion(text.substring(0, end), weight).index(path, type, contexts, sink);
      }
    } catch (Budget.Exceeded e) {
      throw e;
    } catch (ApiException e) {
      throw new IllegalArgumentException(e.reason(), e);
    }
  }

  private void index(
      String path, FieldType.Completion type, List<String> contexts, ValueSink holder) {
    if (text.indexOf('\0') >= 0) {
      throw new IllegalArgumentException("an input cannot have the character U+0000");
    }
    List<String> spellings = spellings(type, type.analyzer(), text);
    // An input without terms is never suggested, but its field exists.
    ValueSink sink = holder.child(path, NullNode.getInstance());
    sink.hiddenTerm(TEXT, text);
    if (!spellings.isEmpty()) {
      spellings.forEach(spelling -> sink.hiddenTerm(SPELLING, spelling));
      contexts.forEach(context -> sink.hiddenTerm(CONTEXT, context));
      sink.hiddenTerm(RANK, rank(spellings.getFirst()));
    }
  }

  /** A text's terms joined into one, in each way that synonyms allow. */
  public static List<String> spellings(FieldType.Completion type, Analyzer analyzer, String text) {
    try (TokenStream tokens = analyzer.tokenStream("", text)) {
      return TokenPaths.first(MOST_SPELLINGS, tokens, type.keepsSeparators(), type.keepsGaps());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
