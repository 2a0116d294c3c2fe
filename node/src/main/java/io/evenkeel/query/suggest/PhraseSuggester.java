package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.NearWords.Term;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.WordCounts;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.Comparator;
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
  private static final int MOST_PHRASES = 50_000;
  private static final int MOST_RUNS = 5_000;
  private static final int LONGEST_RUN = 3;

  /** A word for one place, and how likely it is to be what was meant there. */
  private record Candidate(String text, double meant, boolean typed) {}

  private record Scored(List<Candidate> words, String text, double score) {}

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
    } else if (given.size() > MOST_GENERATORS || size > 100 || (preTag + postTag).length() > 200) {
      throw options.error(
          "is limited to %d generators, a [size] of 100, and tags of 200 characters"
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
    List<String> typed =
        TermSuggester.words(analyzer, text).stream()
            .filter(TermSuggester.Word::isPlain)
            .map(TermSuggester.Word::text)
            .toList();
    if (typed.isEmpty() || typed.size() >= mostWords) {
      return;
    }
    var phrases = new ArrayList<List<Candidate>>();
    int errors =
        (int) Math.max(1, mostErrors >= 1 ? mostErrors : Math.round(mostErrors * typed.size()));
    combine(candidates(typed), new ArrayList<>(), errors, phrases);
    PhraseModel model = model(phrases);
    double bar = confidence * scored(phrases.getFirst(), model).score;
    phrases.stream()
        .map(phrase -> scored(phrase, model))
        .filter(each -> each.score > bar)
        .sorted(
            Comparator.comparingDouble(Scored::score)
                .reversed()
                .thenComparing(Scored::text, SortValue::compareText))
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

  /** Adds every way to go on with at most so many changes, the unchanged one first. */
  private static void combine(
      List<List<Candidate>> places, List<Candidate> start, int errors, List<List<Candidate>> out) {
    if (start.size() == places.size()) {
      out.add(List.copyOf(start));
      checkSize(out.size(), MOST_PHRASES);
      return;
    }
    List<Candidate> choices = places.get(start.size());
    for (Candidate word : errors == 0 ? choices.subList(0, 1) : choices) {
      start.add(word);
      combine(places, start, word.typed ? errors : errors - 1, out);
      start.removeLast();
    }
  }

  private static void checkSize(int count, int most) {
    if (count > most) {
      throw ApiException.badRequest(
          "[phrase] has too many phrases to weigh. Lower [max_errors], or the generators' [size]");
    }
  }

  private PhraseModel model(List<List<Candidate>> phrases) {
    Set<String> runs = new TreeSet<>();
    for (List<Candidate> phrase : phrases) {
      List<String> words = phrase.stream().map(Candidate::text).toList();
      for (int end = 1; end <= words.size(); end++) {
        for (int start = Math.max(0, end - gramSize); start < end; start++) {
          runs.add(String.join(separator, words.subList(start, end)));
        }
      }
      checkSize(runs.size(), MOST_RUNS);
    }
    WordCounts counts =
        Objects.requireNonNull(
            WordCounts.of(context, new TreeMap<>(Map.of(field, runs))).get(field));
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

  private Scored scored(List<Candidate> phrase, PhraseModel model) {
    List<String> words = phrase.stream().map(Candidate::text).toList();
    double sum = 0;
    for (int at = 0; at < words.size(); at++) {
      List<String> run = words.subList(Math.max(0, at + 1 - gramSize), at + 1);
      sum += StrictMath.log10(phrase.get(at).meant * model.likelihood(run));
    }
    return new Scored(phrase, String.join(separator, words), StrictMath.exp(sum));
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
    option.put("score", (float) phrase.score);
  }
}
