package io.evenkeel.schema.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/** The analyzers and normalizers of one index: the built-in ones and those it defines. */
public final class Analyzers {
  private static final String ERROR = "illegal_argument_exception";
  static final Analyzer STANDARD = new StandardAnalyzer();
  private static final Map<String, Analyzer> BUILT_IN =
      Map.of(
          "standard", STANDARD,
          "simple", new SimpleAnalyzer(),
          "whitespace", new WhitespaceAnalyzer(),
          "keyword", new KeywordAnalyzer(),
          "stop", new StopAnalyzer(EnglishAnalyzer.getDefaultStopSet()),
          "jobs", JobsAnalyzer.LISTINGS);
  private static final Analyzer LOWERCASE =
      new Chain(
          List.of(), KeywordTokenizer::new, List.of(new Chain.Step(LowerCaseFilter::new, true)));

  private final JsonNode settings;
  private final Map<String, Analyzer> analyzers = new ConcurrentHashMap<>(BUILT_IN);
  private final Map<String, Analyzer> normalizers = new HashMap<>(Map.of("lowercase", LOWERCASE));

  /** Builds everything in the {@code analysis} settings, so that a mistake shows at once. */
  public Analyzers(JsonNode settings) {
    this.settings = settings;
    var all = new Options(settings, "analysis", ERROR);
    all.object("char_filter").remaining().forEach(this::charFilter);
    all.object("tokenizer").remaining().forEach(this::tokenizer);
    all.object("filter").remaining().forEach(name -> step(name, STANDARD));
    for (String name : all.object("analyzer").remaining()) {
      analyzers.put(name, build("analyzer", name, this::defineAnalyzer));
    }
    for (String name : all.object("normalizer").remaining()) {
      normalizers.put(name, build("normalizer", name, this::defineNormalizer));
    }
    all.finish();
  }

  public Analyzer analyzer(String name) {
    return analyzers.computeIfAbsent(name, _ -> build("analyzer", name, this::defineAnalyzer));
  }

  /** The analyzer of that name as it reads a query. */
  public Analyzer searchAnalyzer(String name) {
    return forQueries(analyzer(name));
  }

  /** The form of an analyzer that reads queries, which is itself for all but {@code jobs}. */
  public static Analyzer forQueries(Analyzer analyzer) {
    return JobsAnalyzer.LISTINGS.equals(analyzer) ? JobsAnalyzer.QUERIES : analyzer;
  }

  /** The analyzer called {@code name} if the index defines one, else the fallback. */
  public Analyzer definedOr(String name, Analyzer fallback) {
    return settings.path("analyzer").has(name) ? analyzer(name) : fallback;
  }

  public Analyzer normalizer(String name) {
    Analyzer normalizer = normalizers.get(name);
    if (normalizer == null) {
      throw ApiException.badRequest("normalizer [" + name + "] not found");
    }
    return normalizer;
  }

  /** Builds a part from its settings. A name without settings stands for a type's defaults. */
  private <T> T build(String kind, String name, Function<Options, T> factory) {
    JsonNode json = settings.path(kind).get(name);
    var options =
        new Options(
            json == null ? StrictJson.newObject().put("type", name) : json,
            kind + " " + name,
            ERROR);
    try {
      T part = factory.apply(options);
      options.finish();
      return part;
    } catch (IllegalArgumentException e) {
      throw options.error("is invalid: " + e.getMessage());
    }
  }

  private Analyzer defineAnalyzer(Options options) {
    String type = options.text("type", "custom");
    return switch (type) {
      case "custom" -> chain(options, tokenizer(options.text("tokenizer")), false);
      case "standard" -> new StandardAnalyzer(Languages.stopWords(options, "_none_"));
      case "stop" -> new StopAnalyzer(Languages.stopWords(options, "_english_"));
      default ->
          BUILT_IN.containsKey(type) ? BUILT_IN.get(type) : Languages.analyzer(type, options);
    };
  }

  private Analyzer defineNormalizer(Options options) {
    options.allowOnly("type", "custom");
    return chain(options, KeywordTokenizer::new, true);
  }

  private Analyzer chain(Options options, Supplier<Tokenizer> tokenizer, boolean normalizer) {
    var charFilters = options.texts("char_filter").stream().map(this::charFilter).toList();
    List<Chain.Step> steps = new ArrayList<>();
    for (String name : options.texts("filter")) {
      Chain.Step step = step(name, new Chain(charFilters, tokenizer, steps));
      if (normalizer && !step.normalizes()) {
        throw options.error("may not use filter [" + name + "]");
      }
      steps.add(step);
    }
    return new Chain(charFilters, tokenizer, steps);
  }

  private UnaryOperator<Reader> charFilter(String name) {
    return build("char_filter", name, Tokenizers::charFilter);
  }

  private Supplier<Tokenizer> tokenizer(String name) {
    return build("tokenizer", name, Tokenizers::tokenizer);
  }

  private Chain.Step step(String name, Analyzer before) {
    return build("filter", name, options -> TokenFilters.step(options, before));
  }
}
