package io.evenkeel.schema.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
import org.jspecify.annotations.Nullable;

/** The analyzers and normalizers of one index: the built-in ones and those it defines. */
public final class Analyzers {
  private static final String ERROR = "illegal_argument_exception";
  static final Analyzer STANDARD = new StandardAnalyzer();
  private static final Map<String, Analyzer> UNVERSIONED =
      Map.of(
          "standard", STANDARD,
          "simple", new SimpleAnalyzer(),
          "whitespace", new WhitespaceAnalyzer(),
          "keyword", new KeywordAnalyzer(),
          "stop", new StopAnalyzer(EnglishAnalyzer.getDefaultStopSet()));
  private static final Analyzer LOWERCASE =
      new Chain(
          List.of(), KeywordTokenizer::new, List.of(Chain.Step.ofSpelling(LowerCaseFilter::new)));

  /** Each token passes through every filter, by a call within a call. */
  private static final int MOST_FILTERS = 50;

  /** What a word takes in a set, beside its characters. */
  static final long WORD_BYTES = 32;

  /** What a part takes whatever its settings. */
  private static final long PART_BYTES = 256;

  private static final List<String> WORD_LISTS =
      List.of(
          "stopwords", "keywords", "articles", "stem_exclusion", "protected_words", "word_list");

  /** The other lists that one string may give. */
  private static final List<String> OTHER_LISTS =
      List.of("filter", "char_filter", "token_chars", "escaped_tags", "mappings");

  /**
   * By the version and the settings' text. Every version of a definition has the same, and they can
   * be large.
   */
  private static final Cache<String, Analyzers> IN_USE =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private final JsonNode settings;
  private final AnalysisVersion version;
  private final Map<String, Analyzer> builtIn = new HashMap<>(UNVERSIONED);

  /** Whether the settings were once accepted, and so must open even if new ones would not. */
  private final boolean stored;

  private final Map<String, Analyzer> analyzers = new ConcurrentHashMap<>();
  private final Map<String, Analyzer> normalizers = new HashMap<>(Map.of("lowercase", LOWERCASE));
  private final Map<Shingles.Of, Analyzer> shingled = new ConcurrentHashMap<>();
  private LongSupplier bytes = () -> 0;

  private Analyzers(JsonNode settings, AnalysisVersion version, boolean stored) {
    this.settings = settings;
    this.version = version;
    builtIn.put("jobs", version.jobs().ofListings);
    analyzers.putAll(builtIn);
    this.stored = stored;
  }

  /**
   * Those of a stored definition's {@code analysis} settings, which must not be changed later. It
   * is quick: those that are slow to build are built by whoever first uses them.
   */
  public static Analyzers of(JsonNode settings, AnalysisVersion version) {
    return IN_USE.get(
        version.name() + settings,
        _ -> {
          try {
            Analyzers built =
                Budget.run(Budget.For.LIGHT_DEFINITION, () -> stored(settings, version));
            return SpareAnalyzers.takeRoom(built) ? built : standIns(settings, version);
          } catch (Budget.Exceeded _) {
            checkWithoutWords(settings);
            return standIns(settings, version);
          }
        });
  }

  /** Finds a mistake in the options of slow analyzers now, and not when they are first used. */
  private static void checkWithoutWords(JsonNode settings) {
    JsonNode bare = settings.deepCopy();
    for (JsonNode part : bare.valueStream().flatMap(JsonNode::valueStream).toList()) {
      part.forEachEntry(
          (key, value) -> {
            if (value instanceof ArrayNode words
                && (key.equals("synonyms") || WORD_LISTS.contains(key))) {
              words.removeAll().add("a");
            }
          });
    }
    try {
      var _ = Budget.run(Budget.For.LIGHT_DEFINITION, () -> stored(bare, AnalysisVersion.NEWEST));
    } catch (Budget.Exceeded _) {
      // What was built had no mistake.
    }
  }

  private static Analyzers stored(JsonNode settings, AnalysisVersion version) {
    return new Analyzers(settings, version, true).buildAll();
  }

  /** The same analyzers, in a form that neither builds them nor keeps them on the heap. */
  private static Analyzers standIns(JsonNode settings, AnalysisVersion version) {
    var spare =
        new SpareAnalyzers(
            () -> Budget.runAside(Budget.For.STORED_DEFINITION, () -> stored(settings, version)));
    var light = new Analyzers(settings, version, true);
    light.bytes = spare::weigh;
    var all = new Options(settings, "analysis", ERROR);
    for (String name : all.object("analyzer").remaining()) {
      Analyzer plain =
          light.withoutOptions(settings.path("analyzer").path(name).path("type").asText());
      light.analyzers.put(name, plain != null ? plain : spare.standIn(own -> own.analyzer(name)));
    }
    for (String name : all.object("normalizer").remaining()) {
      light.normalizers.put(name, spare.standIn(own -> own.normalizer(name)));
    }
    return light;
  }

  /** The built-in analyzer that a definition of this type always is, if there is one. */
  private @Nullable Analyzer withoutOptions(String type) {
    return type.equals("standard") || type.equals("stop") ? null : builtIn.get(type);
  }

  /** Blocks until they have been built once, which can take many seconds. */
  public void awaitBuilt() {
    var _ = bytes();
  }

  /** About how much of the heap they take. Every node counts the same. Blocks until built. */
  public long bytes() {
    return bytes.getAsLong();
  }

  /** Throws a 400 if new settings have a mistake, or are past a limit. */
  public static void check(JsonNode settings) {
    var _ =
        Budget.run(
            Budget.For.DEFINITION,
            () -> new Analyzers(settings, AnalysisVersion.NEWEST, false).buildAll());
  }

  /** The same for settings from an export, which may be past the limits of new ones. */
  public static void checkRestored(JsonNode settings) {
    var _ =
        Budget.run(
            Budget.For.RESTORED_DEFINITION,
            () -> new Analyzers(settings, AnalysisVersion.NEWEST, true).buildAll());
  }

  /** Builds one analyzer of new settings, and only the parts that it names. */
  public static Analyzer only(JsonNode settings, String name) {
    return Budget.run(
        Budget.For.DEFINITION,
        () -> new Analyzers(settings, AnalysisVersion.NEWEST, false).analyzer(name));
  }

  public AnalysisVersion version() {
    return version;
  }

  /** What they were built from. It must not be changed. */
  public JsonNode settings() {
    return settings;
  }

  private Analyzers buildAll() {
    var all = new Options(settings, "analysis", ERROR);
    all.object("char_filter").remaining().forEach(this::charFilter);
    all.object("tokenizer").remaining().forEach(this::tokenizer);
    for (String name : all.object("filter").remaining()) {
      // Only the chains that use it decide which words of a synonym rule are left.
      var _ = build("filter", name, options -> TokenFilters.step(options, STANDARD, true));
    }
    for (String name : all.object("analyzer").remaining()) {
      analyzers.put(name, build("analyzer", name, this::defineAnalyzer));
    }
    for (String name : all.object("normalizer").remaining()) {
      normalizers.put(name, build("normalizer", name, this::defineNormalizer));
    }
    all.finish();
    long held = Budget.current().heldBytes();
    bytes = () -> held;
    return this;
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
    return JobsAnalyzer.forQueries(analyzer);
  }

  /** One of these analyzers, giving only runs of that many of its words. */
  public Analyzer shingled(Analyzer words, int size) {
    return shingled.computeIfAbsent(
        new Shingles.Of(words, size), kind -> new Shingles(kind, version));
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
    JsonNode given = settings.path(kind).get(name);
    Budget.current().make(PART_BYTES);
    Budget.current().make(given == null ? 0 : Character.BYTES * (long) given.toString().length());
    JsonNode json = given == null ? StrictJson.newObject().put("type", name) : given;
    JsonNode split = withListsSplit(json);
    try {
      return build(split, kind + " " + name, factory);
    } catch (ApiException e) {
      if (!stored || e instanceof Budget.Exceeded || split.equals(json)) {
        throw e;
      }
      // It was stored when a string was a list of one, and makes sense only as that.
      return build(json, kind + " " + name, factory);
    }
  }

  private static <T> T build(JsonNode json, String name, Function<Options, T> factory) {
    var options = new Options(json, name, ERROR);
    for (String list : WORD_LISTS) {
      Budget.current().hold(WORD_BYTES * json.path(list).size());
    }
    try {
      T part = factory.apply(options);
      options.finish();
      return part;
    } catch (IllegalArgumentException e) {
      throw options.error("is invalid: " + e.getMessage());
    }
  }

  /**
   * The parts of one kind that an analyzer or normalizer may be built from, by either reading of
   * its lists.
   */
  public static List<String> namesOfParts(JsonNode chain, String kind) {
    return Stream.of(withListsSplit(chain), chain)
        .flatMap(reading -> StrictJson.oneOrMany(reading.path(kind)).stream())
        .map(JsonNode::asText)
        .distinct()
        .toList();
  }

  /** A part's settings, with each list that is given as one string split at its commas. */
  private static JsonNode withListsSplit(JsonNode part) {
    if (!(part instanceof ObjectNode given)) {
      return part;
    }
    ObjectNode split = StrictJson.newObject().setAll(given);
    given.forEachEntry(
        (key, value) -> {
          if (value.isTextual() && isList(key, value.asText())) {
            Stream.of(value.asText().split(",", -1))
                .map(String::trim)
                .filter(item -> !item.isEmpty())
                .forEach(split.putArray(key)::add);
          }
        });
    return split;
  }

  /** A synonym rule has commas of its own, but only one arrow. */
  private static boolean isList(String key, String value) {
    return key.equals("synonyms")
        ? value.indexOf("=>") != value.lastIndexOf("=>")
        : WORD_LISTS.contains(key) || OTHER_LISTS.contains(key);
  }

  private Analyzer defineAnalyzer(Options options) {
    String type = options.text("type", "custom");
    return switch (type) {
      case "custom" -> chain(options, tokenizer(options.text("tokenizer")), false);
      case "standard" -> new StandardAnalyzer(Languages.stopWords(options, "_none_"));
      case "stop" -> new StopAnalyzer(Languages.stopWords(options, "_english_"));
      default -> builtIn.containsKey(type) ? builtIn.get(type) : Languages.analyzer(type, options);
    };
  }

  private Analyzer defineNormalizer(Options options) {
    options.allowOnly("type", "custom");
    return chain(options, new Tokenizers.Source(KeywordTokenizer::new), true);
  }

  private Analyzer chain(Options options, Tokenizers.Source source, boolean normalizer) {
    if (!stored
        && options.list("char_filter").size() + options.list("filter").size() > MOST_FILTERS) {
      throw options.error("is limited to " + MOST_FILTERS + " filters");
    }
    var charFilters =
        Stream.concat(
                options.texts("char_filter").stream().map(this::charFilter),
                source.meters().stream().map(meter -> new Chain.CharStep(meter, false)))
            .toList();
    Supplier<Tokenizer> tokenizer = source.create();
    List<Chain.Step> steps = new ArrayList<>();
    for (String name : options.texts("filter")) {
      Chain.Step step = step(name, new Chain(charFilters, tokenizer, steps).forSynonymRules());
      if (normalizer && !step.suitsKeywords()) {
        throw options.error("may not use filter [" + name + "]");
      }
      steps.add(step);
    }
    return new Chain(charFilters, tokenizer, steps);
  }

  private Chain.CharStep charFilter(String name) {
    return build("char_filter", name, Tokenizers::charFilter);
  }

  private Tokenizers.Source tokenizer(String name) {
    return build("tokenizer", name, Tokenizers::tokenizer);
  }

  private Chain.Step step(String name, Analyzer before) {
    return build("filter", name, options -> TokenFilters.step(options, before, stored));
  }
}
