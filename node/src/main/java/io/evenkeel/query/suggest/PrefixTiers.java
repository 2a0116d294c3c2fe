package io.evenkeel.query.suggest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.Suggestion;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code fuzzy} options of a completion. As in OpenSearch, an input's weight is multiplied by
 * the length that it shares with the start of the prefix. Inputs that share as much are a tier.
 *
 * @param inBytes whether lengths and edits count bytes of UTF-8, and not characters
 */
record PrefixTiers(int edits, boolean transpositions, int shortest, int fixed, boolean inBytes) {
  private static final int LONGEST_BYTES = 100;

  record Tier(Node inputs, int boost) {}

  static PrefixTiers parse(ParseContext context, JsonNode json) {
    context.requireLevel(Node.NearPrefix.LEVEL, "a fuzzy completion");
    Options options =
        ParseContext.options(json.isBoolean() ? StrictJson.newObject() : json, "fuzzy");
    boolean auto = options.text("fuzziness", "auto").matches("(?i)auto(:\\d+,\\d+)?");
    var tiers =
        new PrefixTiers(
            auto ? 1 : options.integer("fuzziness", 1, 0, 2),
            options.flag("transpositions", true),
            options.integer("min_length", 3, 0, Integer.MAX_VALUE),
            options.integer("prefix_length", 1, 0, Integer.MAX_VALUE),
            !options.flag("unicode_aware", false));
    options.get("max_determinized_states"); // The search's own limit on automata holds.
    options.finish();
    return tiers;
  }

  /** The inputs of all the tiers. */
  Node all(ParseContext context, String spelling) {
    return isExact(spelling)
        ? context.startingWith(Suggestion.SPELLING, spelling)
        : near(context, spelling, fixed, false);
  }

  List<Tier> of(ParseContext context, String spelling) {
    if (isExact(spelling)) {
      return List.of(new Tier(all(context, spelling), boost(spelling, length(spelling))));
    }
    // An input fits as soon as the rest of the prefix could be left out, and shares no more.
    int most = Math.max(fixed, length(spelling) - edits);
    var tiers = new ArrayList<Tier>();
    for (int shared = fixed; shared <= most; shared++) {
      tiers.add(new Tier(near(context, spelling, shared, shared < most), boost(spelling, shared)));
    }
    return tiers;
  }

  private boolean isExact(String spelling) {
    int length = length(spelling);
    return edits == 0
        || length <= fixed
        || length < shortest
        || spelling.getBytes(UTF_8).length > LONGEST_BYTES;
  }

  private Node near(ParseContext context, String spelling, int shared, boolean noMore) {
    return context
        .automata()
        .count(
            new Node.NearPrefix(
                Suggestion.SPELLING, spelling, edits, transpositions, inBytes, shared, noMore));
  }

  private int length(String spelling) {
    return inBytes
        ? spelling.getBytes(UTF_8).length
        : spelling.codePointCount(0, spelling.length());
  }

  /** Where it counts characters, Lucene finds none equal but those of ASCII. */
  private int boost(String spelling, int shared) {
    return inBytes
        ? shared
        : (int) spelling.codePoints().limit(shared).takeWhile(c -> c < 0x80).count();
  }
}
