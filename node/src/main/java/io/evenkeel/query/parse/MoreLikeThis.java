package io.evenkeel.query.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Tokens;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.lucene.search.similarities.ClassicSimilarity;
import org.jspecify.annotations.Nullable;

/** The {@code more_like_this} query. It chooses its terms by their {@link TermFrequencies}. */
final class MoreLikeThis {
  private record Choice(String field, String term, float merit) {}

  /** Terms that may be looked for in some fields, with how often the examples have each. */
  private record Candidates(List<Mapped.Leaf> fields, Map<String, Integer> frequencies) {}

  /** What {@code like} or {@code unlike} gives: bare texts, listings' terms by field, and ids. */
  private record Examples(
      List<String> texts, Map<String, Map<String, Integer>> ofListings, List<String> ids) {}

  private static final int MOST_EXAMPLES = 100;
  private static final int BYTES_PER_STEP = 16;
  private static final long TERM_BYTES = 80;
  private static final long MOST_MIB = 32;
  private static final ClassicSimilarity TF_IDF = new ClassicSimilarity();

  private final ParseContext context;
  private final Options options;
  private final int mostTerms;
  private final int minTermFreq;
  private final int minDocFreq;
  private final int maxDocFreq;
  private final int minLength;
  private final int maxLength;
  private final Set<String> stopWords;
  private final @Nullable String analyzer;
  private final String minimumShould;
  private final float termBoost;
  private final float boost;
  private long heldBytes;

  MoreLikeThis(ParseContext context, Options options, float outer) {
    this.context = context;
    this.options = options;
    mostTerms = options.integer("max_query_terms", 25, 1, Integer.MAX_VALUE);
    minTermFreq = count("min_term_freq", 2);
    minDocFreq = count("min_doc_freq", 5);
    maxDocFreq = count("max_doc_freq", Integer.MAX_VALUE);
    minLength = count("min_word_length", 0);
    maxLength = count("max_word_length", 0);
    stopWords = Set.copyOf(options.texts("stop_words"));
    analyzer = options.optionalText("analyzer");
    minimumShould = options.text("minimum_should_match", "30%");
    termBoost = ParseContext.boost(1, options.number("boost_terms", 0));
    boost = ParseContext.boost(options, outer);
  }

  private int count(String key, int fallback) {
    return options.integer(key, fallback, 0, Integer.MAX_VALUE);
  }

  Node parse() {
    if (options.list("like").isEmpty()) {
      throw options.error("requires [like]");
    }
    context.refuseInWrite("[more_like_this], whose words depend on the other listings");
    List<Mapped.Leaf> fields = fields();
    Examples like = examples("like", fields);
    Examples unlike = examples("unlike", fields);
    Node own = options.flag("include", false) ? Node.NONE : Nodes.ids(like.ids);
    if (fields.isEmpty()) {
      return Node.NONE;
    }
    Candidates inTexts = candidates(fields, frequencies(fields.getFirst(), like.texts), unlike);
    AggPlan.checkBuckets((long) fields.size() * inTexts.frequencies.size());
    List<Candidates> inListings = new ArrayList<>();
    var wanted = new TreeMap<String, Set<String>>();
    for (Mapped.Leaf field : fields) {
      inListings.add(
          candidates(
              List.of(field), like.ofListings.getOrDefault(field.path(), new TreeMap<>()), unlike));
      var terms = new TreeSet<>(inTexts.frequencies.keySet());
      terms.addAll(inListings.getLast().frequencies.keySet());
      wanted.put(field.path(), terms);
    }
    Map<String, TermFrequencies> counts = TermFrequencies.of(context, wanted);
    Function<String, TermFrequencies> countsIn = path -> Objects.requireNonNull(counts.get(path));
    List<Node> ofListings = new ArrayList<>();
    inListings.forEach(each -> ofListings.addAll(terms(each, countsIn)));
    List<Node> ofTexts = terms(inTexts, countsIn);
    return Nodes.bool(
        List.of(), List.of(enoughOf(ofListings), enoughOf(ofTexts)), List.of(), List.of(own), 1);
  }

  private Node enoughOf(List<Node> terms) {
    return Nodes.bool(
        List.of(), terms, List.of(), List.of(), MinimumShouldMatch.of(minimumShould, terms.size()));
  }

  private List<Mapped.Leaf> fields() {
    boolean strict = options.flag("fail_on_unsupported_field", true);
    if (options.texts("fields").isEmpty()) {
      throw options.error("requires [fields]");
    }
    Set<Mapped.Leaf> fields = new LinkedHashSet<>();
    for (String name : new LinkedHashSet<>(options.texts("fields"))) {
      var names = new Glob(name);
      if (!names.isLiteral()) {
        context.countClause();
      }
      for (Mapped.Leaf field : FieldList.resolve(context, names, false)) {
        if (field.type() instanceof FieldType.Text || field.type() instanceof FieldType.Keyword) {
          fields.add(field);
        } else if (strict && names.isLiteral()) {
          throw options.error("only supports text and keyword fields, not [" + name + "]");
        }
      }
    }
    return List.copyOf(fields);
  }

  private Examples examples(String key, List<Mapped.Leaf> fields) {
    if (options.list(key).size() > MOST_EXAMPLES) {
      throw options.error("[" + key + "] is limited to " + MOST_EXAMPLES + " entries");
    }
    var examples = new Examples(new ArrayList<>(), new HashMap<>(), new ArrayList<>());
    List<byte[]> sources = new ArrayList<>();
    for (JsonNode json : options.list(key)) {
      if (json.isValueNode()) {
        examples.texts.add(Surrogates.mended(json.asText()));
        continue;
      }
      Options item = ParseContext.options(json, key);
      String index = item.optionalText("_index");
      if (index != null && context.inIndex(List.of(index)) instanceof Node.None) {
        throw item.error("does not support a listing of another index, [" + index + "]");
      }
      if (item.has("doc")) {
        sources.add(Surrogates.escaped(item.require("doc").toString()).getBytes(UTF_8));
      } else {
        examples.ids.add(Surrogates.mended(item.text("_id")));
      }
      item.get("routing"); // The id alone finds a listing.
      item.finish();
    }
    if (!examples.ids.isEmpty()) {
      context
          .preliminaries()
          .readAnywhere(examples.ids)
          .forEach(listing -> sources.add(Objects.requireNonNull(listing.source())));
    }
    Set<String> paths = Set.copyOf(Lists.map(fields, Mapped.Leaf::path));
    for (byte[] source : sources) {
      Budget.current().step(source.length / BYTES_PER_STEP);
      Map<String, List<String>> strings =
          context.schema().sources().strings(source, paths::contains);
      for (Mapped.Leaf field : fields) {
        countTerms(
            field,
            strings.getOrDefault(field.path(), List.of()),
            examples.ofListings.computeIfAbsent(field.path(), _ -> new TreeMap<>()));
      }
    }
    return examples;
  }

  /** It takes the frequencies over. As in Lucene, texts are analysed as for the first field. */
  private Candidates candidates(
      List<Mapped.Leaf> fields, Map<String, Integer> frequencies, Examples unlike) {
    Mapped.Leaf field = fields.getFirst();
    frequencies.keySet().removeAll(frequencies(field, unlike.texts).keySet());
    frequencies.keySet().removeAll(unlike.ofListings.getOrDefault(field.path(), Map.of()).keySet());

    frequencies
        .entrySet()
        .removeIf(each -> each.getValue() < minTermFreq || isNoise(each.getKey()));
    return new Candidates(fields, frequencies);
  }

  /** The candidates that tell most. Each is looked for in the field where it is commonest. */
  private List<Node> terms(Candidates candidates, Function<String, TermFrequencies> countsIn) {
    List<Choice> choices = new ArrayList<>();
    candidates.frequencies.forEach(
        (term, frequency) -> {
          String path =
              Collections.max(
                      candidates.fields,
                      Comparator.comparingLong(each -> countsIn.apply(each.path()).having(term)))
                  .path();
          long having = countsIn.apply(path).having(term);
          if (having >= Math.max(1, minDocFreq) && having <= maxDocFreq) {
            choices.add(
                new Choice(
                    path, term, frequency * TF_IDF.idf(having, countsIn.apply(path).listings())));
          }
        });
    choices.sort(Comparator.comparingDouble(Choice::merit).reversed());
    List<Node> terms = new ArrayList<>();
    for (Choice choice : choices.subList(0, Math.min(mostTerms, choices.size()))) {
      context.countClause();
      terms.add(
          context
              .weights()
              .term(
                  choice.field,
                  choice.term,
                  ParseContext.boost(
                      boost,
                      termBoost == 0 ? 1 : termBoost * choice.merit / choices.getFirst().merit)));
    }
    return terms;
  }

  private boolean isNoise(String term) {
    return term.length() < minLength
        || (maxLength > 0 && term.length() > maxLength)
        || stopWords.contains(term);
  }

  private Map<String, Integer> frequencies(Mapped.Leaf field, List<String> texts) {
    Map<String, Integer> frequencies = new TreeMap<>();
    countTerms(field, texts, frequencies);
    return frequencies;
  }

  private void countTerms(Mapped.Leaf field, List<String> texts, Map<String, Integer> frequencies) {
    Consumer<String> count =
        term -> {
          if (frequencies.merge(term, 1, Integer::sum) == 1) {
            hold(term);
          }
        };
    for (String text : texts) {
      if (field.type() instanceof FieldType.Text type) {
        Tokens.forEach(
            analyzer == null ? type.analyzer() : context.schema().analyzers().analyzer(analyzer),
            text,
            term -> count.accept(term.utf8ToString()));
      } else {
        Budget.current().step(1L + text.length());
        count.accept(ValueQueries.termOf(field, text));
      }
    }
  }

  private void hold(String term) {
    long bytes = TERM_BYTES + term.length();
    Budget.current().hold(bytes);
    heldBytes += bytes;
    if (heldBytes > MOST_MIB << 20) {
      throw options.error("is limited to " + MOST_MIB + " MiB of distinct terms in its examples");
    }
  }
}
