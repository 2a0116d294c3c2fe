package io.evenkeel.query.suggest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.Suggestion;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@code fuzzy} options of a completion. As in OpenSearch, an input's weight is multiplied by
 * the length that it shares with the start of the prefix. Inputs that share as much are a tier.
 *
 * @param inBytes whether lengths and edits count bytes of UTF-8, and not characters
 */
record PrefixTiers(int edits, boolean transpositions, int shortest, int fixed, boolean inBytes) {
  private static final int LONGEST_BYTES = 100;
  private static final int FEW_TIERS = 6;

  record Tier(Node inputs, int boost) {}

  static PrefixTiers parse(ParseContext context, JsonNode json) {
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
        : near(spelling, fixed, false);
  }

  /** The tiers that may have inputs, in the field at the end of those paths. */
  List<Tier> of(ParseContext context, List<String> paths, String spelling, Node all) {
    if (isExact(spelling)) {
      return List.of(new Tier(all, boost(spelling, length(spelling))));
    }
    // An input fits as soon as the rest of the prefix could be left out, and shares no more.
    int most = Math.max(fixed, length(spelling) - edits);
    var tiers = new ArrayList<Tier>();
    BitSet filled =
        most - fixed < FEW_TIERS ? null : filledTiers(context, paths, spelling, all, most);
    for (int shared = fixed; shared <= most; shared++) {
      if (filled == null || filled.get(shared)) {
        tiers.add(new Tier(near(spelling, shared, shared < most), boost(spelling, shared)));
      }
    }
    return tiers;
  }

  /**
   * Each tier costs a search of the inputs, and a long prefix has many tiers that are empty. So a
   * preliminary search counts the inputs that share each number of whole characters.
   */
  private BitSet filledTiers(
      ParseContext context, List<String> paths, String spelling, Node all, int most) {
    List<String> starts =
        IntStream.rangeClosed(0, spelling.codePointCount(0, spelling.length()))
            .mapToObj(
                characters -> spelling.substring(0, spelling.offsetByCodePoints(0, characters)))
            .toList();
    var sharing =
        new AggPlan.Filters(
            starts.stream()
                .map(
                    start ->
                        start.isEmpty()
                            ? Node.ALL
                            : context.startingWith(Suggestion.SPELLING, start))
                .toList(),
            List.of());
    var fitting =
        new AggPlan.Nested(paths, List.of(new AggPlan.Filters(List.of(all), List.of(sharing))));
    var plan =
        new Plan(
            Nodes.nested(paths, all, Node.Nested.Mode.NONE),
            null,
            List.of(),
            List.of(),
            0,
            false,
            List.of(fitting));
    return context
        .preliminaries()
        .run(
            plan,
            found -> {
              List<AggPartial> inner = inside(inside(found.aggs()));
              long[] counts =
                  inner.isEmpty() ? new long[0] : ((AggPartial.Buckets) inner.getFirst()).counts();
              var filled = new BitSet();
              for (int i = 0; i < counts.length; i++) {
                boolean isLast = i == counts.length - 1;
                if (counts[i] > (isLast ? 0 : counts[i + 1])) {
                  filled.set(
                      Math.min(most, length(starts.get(i))),
                      isLast ? most + 1 : length(starts.get(i + 1)));
                }
              }
              return filled;
            });
  }

  /** The results within a lone bucket. */
  private static List<AggPartial> inside(List<AggPartial> results) {
    return results.isEmpty()
        ? results
        : ((AggPartial.Buckets) results.getFirst()).subs().getFirst();
  }

  private boolean isExact(String spelling) {
    int length = length(spelling);
    return edits == 0
        || length <= fixed
        || length < shortest
        || spelling.getBytes(UTF_8).length > LONGEST_BYTES;
  }

  private Node near(String spelling, int shared, boolean noMore) {
    return new Node.NearPrefix(
        Suggestion.SPELLING, spelling, edits, transpositions, inBytes, shared, noMore);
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
