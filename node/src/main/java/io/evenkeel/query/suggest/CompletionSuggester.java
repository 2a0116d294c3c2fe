package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.QueryParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.suggest.Suggested.Context;
import io.evenkeel.query.suggest.Suggested.Option;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Suggestion;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code completion} suggester. A preliminary search lists the first {@linkplain
 * Suggestion#RANK ranks} among the inputs that fit, each with some listings that have it. Another
 * follows if duplicates have left too few, and the last fetches the listings.
 */
final class CompletionSuggester {
  /** What one preliminary search adds, and whether another is needed. */
  private record Choice(List<Option> options, boolean more) {}

  private static final int MOST_OPTIONS = 100;
  private static final int MOST_CONTEXTS = 100;
  private static final int MOST_TIERS = 400;

  private final ParseContext search;
  private final FieldType.Completion type;
  private final List<String> paths;
  private final List<Context> contexts = new ArrayList<>();
  private final int size;
  private final boolean distinct;
  private final @Nullable PrefixTiers fuzzy;
  private final Set<String> texts = new HashSet<>();
  private final Map<String, Option> chosen = new LinkedHashMap<>();

  CompletionSuggester(ParseContext search, Options options) {
    this.search = search;
    String field = options.text("field");
    Mapped.Leaf leaf = search.schema().field(field);
    if (leaf == null || !(leaf.type() instanceof FieldType.Completion completion)) {
      throw options.error("Field [" + field + "] is not a completion suggest field");
    }
    type = completion;
    paths = Stream.concat(search.nestedAbove(field).stream(), Stream.of(field)).toList();
    size = options.integer("size", 5, 1, MOST_OPTIONS);
    distinct = options.flag("skip_duplicates", false);
    options.get("shard_size"); // The options are exact.
    JsonNode given = options.get("fuzzy");
    fuzzy =
        given == null || given.equals(BooleanNode.FALSE) ? null : PrefixTiers.parse(search, given);
    Options wanted = options.object("contexts");
    type.contexts()
        .forEach((name, path) -> wanted.list(name).forEach(each -> addContext(name, path, each)));
    wanted.finish();
    if (type.contexts().isEmpty()) {
      contexts.add(new Context("", "", Node.ALL, Node.ALL));
    } else if (contexts.isEmpty() || contexts.size() > MOST_CONTEXTS) {
      throw options.error("needs from 1 to " + MOST_CONTEXTS + " [contexts]");
    }
  }

  private void addContext(String name, String path, JsonNode given) {
    Options options =
        ParseContext.options(
            given.isObject() ? given : StrictJson.newObject().set("context", given), "contexts");
    String value = options.text("context");
    options.allowOnly("prefix", "false");
    if (options.number("boost", 1) != 1) {
      throw options.error("does not support [boost]");
    }
    options.finish();
    contexts.add(
        new Context(
            name,
            value,
            Node.ALL,
            Nodes.termSet(Suggestion.CONTEXT, List.of(Suggestion.context(name, value)))));
    if (!path.isEmpty()) {
      JsonNode term =
          StrictJson.newObject()
              .set("term", StrictJson.newObject().put(holdingWhole(path, value), value));
      contexts.add(new Context(name, value, new QueryParser(search).filter(term), Node.ALL));
    }
  }

  /** The field in which to find a context's value. A text field has only its words. */
  private String holdingWhole(String path, String value) {
    Mapped.Leaf field = search.schema().field(path);
    if (field == null || !(field.type() instanceof FieldType.Text)) {
      return path;
    }
    return field.subFields().stream()
        .filter(
            sub ->
                sub.searchable()
                    && sub.type() instanceof FieldType.Keyword keyword
                    && keyword.normalizer() == null
                    && value.length() <= keyword.ignoreAbove())
        .findFirst()
        .orElseThrow(
            () ->
                ApiException.badRequest(
                    "[contexts] cannot match the text field [%s] as a [path]. Make it a keyword, or give it a keyword sub-field that holds its values unchanged"
                        .formatted(path)))
        .path();
  }

  Suggested suggest(String prefix) {
    List<String> spellings = Suggestion.spellings(type, type.searchAnalyzer(), prefix);
    List<Node> choices =
        spellings.stream()
            .map(
                each ->
                    fuzzy == null
                        ? search.startingWith(Suggestion.SPELLING, each)
                        : fuzzy.all(search, each))
            .toList();
    Node fits = Nodes.anyOf(choices);
    if (fuzzy != null) {
      var tiers = new ArrayList<PrefixTiers.Tier>();
      for (int i = 0; i < choices.size(); i++) {
        tiers.addAll(fuzzy.of(search, paths, spellings.get(i), choices.get(i)));
      }
      splitContexts(tiers);
    }
    for (boolean more = !contexts.isEmpty(); more; ) {
      Node unseen = Nodes.not(Nodes.termSet(Suggestion.TEXT, texts));
      Node inputs = Nodes.filtered(fits, unseen);
      more = chooseAmong(inputs, fuzzy == null ? inputs : unseen);
    }

    Map<String, Listing> listings = new HashMap<>();
    if (!chosen.isEmpty()) {
      search.preliminaries().read(chosen.keySet()).forEach(each -> listings.put(each.id(), each));
    }
    List<Option> options =
        chosen.values().stream().filter(option -> listings.containsKey(option.id())).toList();
    return new Suggested.Completions(
        prefix, paths, fits, contexts, size, distinct, options, listings);
  }

  /** Makes each context one for each tier. As in OpenSearch, a real one adds 1 to the boost. */
  private void splitContexts(List<PrefixTiers.Tier> tiers) {
    List<Context> whole = List.copyOf(contexts);
    if (whole.size() * tiers.size() > MOST_TIERS) {
      throw ApiException.badRequest(
          "in a fuzzy completion, the contexts times the length of the prefix are limited to "
              + MOST_TIERS);
    }
    contexts.clear();
    for (Context each : whole) {
      for (PrefixTiers.Tier tier : tiers) {
        contexts.add(
            new Context(
                each.name(),
                each.value(),
                each.ofHolder(),
                Nodes.filtered(tier.inputs(), each.ofInput()),
                tier.boost() + (each.name().isEmpty() ? 0 : 1)));
      }
    }
  }

  /**
   * Takes the first of some inputs, one for each listing. Returns whether to look for others.
   *
   * @param inContexts what a context needs beside its own filter to pick those inputs
   */
  private boolean chooseAmong(Node inputs, Node inContexts) {
    var plan =
        new Plan(
            Nodes.nested(paths, inputs, Node.Nested.Mode.NONE),
            null,
            List.of(),
            List.of(),
            0,
            false,
            contexts.stream().map(context -> firstRanks(inContexts, context)).toList());
    // The reading is also made later, of another answer, so it works on copies.
    Set<String> textsBefore = Set.copyOf(texts);
    int room = size - chosen.size();
    Choice choice =
        search
            .preliminaries()
            .run(plan, found -> choose(byRank(found.aggs()), room, new HashSet<>(textsBefore)));
    for (Option option : choice.options) {
      chosen.put(option.id(), option);
      if (distinct) {
        texts.add(Suggestion.ofRank(option.rank()).text());
      }
    }
    return choice.more;
  }

  private Choice choose(Collection<List<Option>> byRank, int room, Set<String> usedTexts) {
    Map<String, Option> options = new LinkedHashMap<>();
    // Only the first ranks are sure to be among every server's first.
    for (Option option : byRank.stream().limit(size).flatMap(List::stream).toList()) {
      if (options.size() < room
          && !options.containsKey(option.id())
          && (!distinct || usedTexts.add(Suggestion.ofRank(option.rank()).text()))) {
        options.put(option.id(), option);
      }
    }
    return new Choice(
        List.copyOf(options.values()), options.size() < room && byRank.size() >= size);
  }

  private Collection<List<Option>> byRank(List<AggPartial> results) {
    var byRank = new TreeMap<Option, List<Option>>(Option.ORDER);
    for (int i = 0; i < results.size(); i++) {
      if (within(results.get(i)) instanceof AggPartial.Terms ranks) {
        for (int bucket = 0; bucket < ranks.keys().size(); bucket++) {
          String rank = ranks.keys().get(bucket);
          for (Hit hit :
              ((AggPartial.TopHits) within(ranks.subs().get(bucket).getFirst())).hits()) {
            var option = new Option(rank, hit.id(), contexts.get(i));
            byRank.computeIfAbsent(option, _ -> new ArrayList<>()).add(option);
          }
        }
      }
    }
    return byRank.values();
  }

  private AggPlan firstRanks(Node inputs, Context context) {
    var listings =
        new AggPlan.Holders(
            paths.size(), List.of(new AggPlan.TopHits(Plan.of(Node.ALL, size), false)));
    var ranks =
        new AggPlan.Terms(
            Suggestion.RANK, false, size, AggPlan.Order.KEY_ASCENDING, List.of(listings));
    var fitting =
        new AggPlan.Filters(List.of(Nodes.filtered(inputs, context.ofInput())), List.of(ranks));
    Node others = Nodes.not(Nodes.ids(chosen.keySet()));
    List<AggPlan> ofHolders =
        List.of(new AggPlan.Nested(List.of(paths.getLast()), List.of(fitting)));
    if (paths.size() == 1) {
      return new AggPlan.Filters(List.of(Nodes.filtered(others, context.ofHolder())), ofHolders);
    }
    var holders = new AggPlan.Filters(List.of(context.ofHolder()), ofHolders);
    return new AggPlan.Filters(
        List.of(others),
        List.of(new AggPlan.Nested(paths.subList(0, paths.size() - 1), List.of(holders))));
  }

  /** What lies within lone buckets, or the first of them that is empty. */
  private static AggPartial within(AggPartial result) {
    return result instanceof AggPartial.Buckets lone && lone.counts()[0] > 0
        ? within(lone.subs().getFirst().getFirst())
        : result;
  }
}
