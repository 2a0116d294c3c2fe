package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.NearWords.Term;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.TermFrequencies;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code phrase} suggester. Term suggesters offer other words for each of the text's. Each
 * phrase of those is scored by how near its words are to the text's, and how likely in the field.
 */
final class PhraseSuggester {
  private static final int MOST_GENERATORS = 4;
  private static final int MOST_STEPS = 100_000;
  private static final int MOST_RUNS = 5_000;
  private static final int LONGEST_RUN = 3;

  /** A word for one place, and how likely it is to be what was meant there. */
  private record Candidate(String text, double meant, boolean typed) {}

  /** The start of a phrase, and the logarithm of its likelihood. */
  private record Scored(List<Candidate> words, String text, int errors, double log) {
    static final Scored EMPTY = new Scored(List.of(), "", 0, 0);
    static final Comparator<Scored> BEST_FIRST =
        Comparator.comparingDouble(Scored::log)
            .reversed()
            .thenComparing(Scored::text, SortValue::compareText);

    /** OpenSearch raises e to a logarithm of base 10. */
    double score() {
      return StrictMath.exp(log);
    }
  }

  /** Starts that are equal in this go on alike. */
  private record Outlook(int errors, List<Candidate> lastWords) {}

  private final ParseContext context;
  private final String field;
  private final Analyzer analyzer;
  private final List<TermSuggester> generators = new ArrayList<>();
  private final int size;
  private final int gramSize;
  private final int mostWords;
  private final double typedRight;
  private final double confidence;
  private final double mostErrors;
  private final double discount;
  private final String separator;
  private final @Nullable String preTag;
  private final String postTag;
  private int steps;

  PhraseSuggester(ParseContext context, Options options) {
    this.context = context;
    field = options.text("field");
    FieldType.Text type = TermSuggester.textField(context, options);
    analyzer = TermSuggester.analyzer(context, options, type);
    size = options.integer("size", 5, 1, Integer.MAX_VALUE);
    gramSize = Math.min(LONGEST_RUN, options.integer("gram_size", shingleSize(type), 1, 100));
    mostWords = options.integer("token_limit", 10, 1, 100);
    typedRight = options.number("real_word_error_likelihood", 0.95);
    confidence = options.number("confidence", 1);
    mostErrors = options.number("max_errors", 0.5);
    separator = options.text("separator", " ");
    Options smoothing = options.object("smoothing");
    Options backoff = smoothing.object("stupid_backoff");
    discount = backoff.number("discount", 0.4);
    boolean highlights = options.has("highlight");
    Options highlight = options.object("highlight");
    preTag = highlights ? highlight.text("pre_tag") : null;
    postTag = highlights ? highlight.text("post_tag") : "";
    List.of(smoothing, backoff, highlight).forEach(Options::finish);
    options.allowOnly("force_unigrams", "true");
    options.get("shard_size");
    List<JsonNode> given = options.list("direct_generator");
    if (!(typedRight > 0 && confidence >= 0 && mostErrors > 0 && discount > 0)) {
      throw options.error(
          "needs a positive [real_word_error_likelihood], [max_errors] and [discount], and no negative [confidence]");
    } else if (given.size() > MOST_GENERATORS
        || size > 100
        || separator.length() > 10
        || (preTag + postTag).length() > 200) {
      throw options.error(
          "is limited to %d generators, a [size] of 100, a [separator] of 10 and tags of 200 characters"
              .formatted(MOST_GENERATORS));
    }
    for (JsonNode json :
        given.isEmpty() ? List.of(StrictJson.newObject().put("field", field)) : given) {
      Options generator = ParseContext.options(json, "direct_generator");
      generators.add(new TermSuggester(context, generator));
      generator.finish();
    }
  }

  /** The most words that the field joins into one term. The probes are no stop words or stems. */
  private static int shingleSize(FieldType.Text type) {
    return TermSuggester.words(type.analyzer(), "qz qz qz").stream()
        .mapToInt(word -> (word.end() - word.start() + 1) / 3)
        .reduce(1, Math::max);
  }

  void suggest(String text, ArrayNode entries) {
    ArrayNode options = Suggestions.entry(entries, text, 0, text.length());
    List<TermSuggester.Word> tokens = TermSuggester.words(analyzer, text);
    List<String> typed =
        tokens.stream().filter(TermSuggester.Word::isPlain).map(TermSuggester.Word::text).toList();
    if (typed.isEmpty() && !tokens.isEmpty()) {
      throw ApiException.badRequest(
          "[phrase] needs single words, but its [analyzer] gives only shingles");
    } else if (typed.isEmpty() || typed.size() >= mostWords) {
      return;
    }
    int errors =
        (int) Math.max(1, mostErrors >= 1 ? mostErrors : Math.round(mostErrors * typed.size()));
    List<List<Candidate>> places = candidates(typed);
    PhraseModel model = model(places);
    Scored unchanged = Scored.EMPTY;
    List<Scored> phrases = List.of(Scored.EMPTY);
    for (List<Candidate> choices : places) {
      unchanged = extended(unchanged, choices.getFirst(), model);
      phrases = bestExtended(phrases, choices, errors, model);
    }
    double bar = confidence * unchanged.score();
    phrases.stream()
        .filter(each -> each.score() > bar)
        .sorted(Scored.BEST_FIRST)
        .limit(size)
        .forEach(each -> write(each, options.addObject()));
  }

  /** For each place, the typed word and then the others. */
  private List<List<Candidate>> candidates(List<String> typed) {
    List<Map<String, List<Term>>> offers =
        generators.stream().map(each -> each.optionsFor(typed)).toList();
    var places = new ArrayList<List<Candidate>>();
    for (String word : typed) {
      var others = new TreeMap<String, Candidate>();
      for (Map<String, List<Term>> offer : offers) {
        offer
            .getOrDefault(word, List.of())
            .forEach(
                term ->
                    others.put(term.text(), new Candidate(term.text(), term.similarity(), false)));
      }
      places.add(new ArrayList<>(List.of(new Candidate(word, typedRight, true))));
      places.getLast().addAll(others.values());
    }
    return places;
  }

  /** The starts that are one word longer, and may still become one of the best phrases. */
  private List<Scored> bestExtended(
      List<Scored> starts, List<Candidate> choices, int errors, PhraseModel model) {
    var alike = new LinkedHashMap<Outlook, List<Scored>>();
    for (Scored start : starts) {
      for (Candidate word : start.errors == errors ? choices.subList(0, 1) : choices) {
        Scored longer = extended(start, word, model);
        var outlook = new Outlook(longer.errors, last(gramSize - 1, longer.words));
        alike.computeIfAbsent(outlook, _ -> new ArrayList<>()).add(longer);
      }
    }
    return alike.values().stream()
        .flatMap(same -> same.stream().sorted(Scored.BEST_FIRST).limit(size))
        .toList();
  }

  private Scored extended(Scored start, Candidate word, PhraseModel model) {
    checkSize(++steps, MOST_STEPS);
    var words = new ArrayList<>(start.words);
    words.add(word);
    double likelihood =
        model.likelihood(last(gramSize, words).stream().map(Candidate::text).toList());
    return new Scored(
        words,
        start.words.isEmpty() ? word.text : start.text + separator + word.text,
        start.errors + (word.typed ? 0 : 1),
        start.log + StrictMath.log10(word.meant * likelihood));
  }

  private static List<Candidate> last(int count, List<Candidate> words) {
    return words.subList(Math.max(0, words.size() - count), words.size());
  }

  private static void checkSize(int count, int most) {
    if (count > most) {
      throw ApiException.badRequest(
          "[phrase] has too many phrases to weigh. Lower [max_errors], or the generators' [size]");
    }
  }

  private PhraseModel model(List<List<Candidate>> places) {
    Set<String> runs = new TreeSet<>();
    for (int start = 0; start < places.size(); start++) {
      List<String> sofar = List.of("");
      for (int at = start; at < Math.min(places.size(), start + gramSize); at++) {
        checkSize(runs.size() + sofar.size() * places.get(at).size(), MOST_RUNS);
        List<Candidate> next = places.get(at);
        sofar =
            sofar.stream()
                .flatMap(
                    run ->
                        next.stream()
                            .map(word -> run.isEmpty() ? word.text : run + separator + word.text))
                .toList();
        runs.addAll(sofar);
      }
    }
    TermFrequencies counts =
        Objects.requireNonNull(
            TermFrequencies.of(context, new TreeMap<>(Map.of(field, runs))).get(field));
    // The statistics lack the newest words.
    long words =
        Math.max(
            context.statistics().sumTotalTermFreq(field),
            counts.byTerm().values().stream().mapToLong(Long::longValue).sum());
    return new PhraseModel(
        counts,
        (double) Math.max(1, words + context.statistics().terms(field).size()),
        separator,
        discount);
  }

  /** Changed words that follow each other share their tags. */
  private void write(Scored phrase, ObjectNode option) {
    option.put("text", phrase.text);
    List<Candidate> words = phrase.words;
    if (preTag != null) {
      option.put(
          "highlighted",
          IntStream.range(0, words.size())
              .mapToObj(
                  at -> {
                    boolean changed = !words.get(at).typed;
                    boolean opens = changed && (at == 0 || words.get(at - 1).typed);
                    boolean closes = changed && (at == words.size() - 1 || words.get(at + 1).typed);
                    return (opens ? preTag : "") + words.get(at).text + (closes ? postTag : "");
                  })
              .collect(Collectors.joining(separator)));
    }
    option.put("score", (float) phrase.score());
  }
}
