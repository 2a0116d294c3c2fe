package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.explain.Explainer;
import io.evenkeel.query.lucene.AutomatonBudget;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.DateMath;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one search is parsed against, and how much of its limits it has used. */
public final class ParseContext {
  /** The most terms and filters in one search. */
  public static final int MAX_CLAUSES = 1024;

  /** How deep queries may nest. */
  public static final int MAX_DEPTH = 20;

  private static final int AUTOMATON_CLAUSES = 8;
  private static final float MAX_BOOST = 1e12f;

  private final String index;
  private final Schema schema;
  private final List<Schema> beside;
  private final Iterable<String> aliases;
  private final AutomatonBudget automata;
  private final Weights weights;
  private final Nesting nesting;
  private final Preliminaries preliminaries;
  private final SearchClock clock;
  private final Circumstances circumstances;
  private Map<String, Node> named = Map.of();
  private boolean filtersByScore;
  private int clauses;
  private int newestField;
  private boolean respelled;

  public ParseContext(
      String index,
      Schema schema,
      TermStatistics statistics,
      long nowMillis,
      Runnable beforeAutomaton,
      List<Schema> beside,
      Iterable<String> aliases,
      Circumstances circumstances) {
    var expansions = new Expansions(schema, circumstances);
    this.preliminaries = new Preliminaries(circumstances, expansions);
    this.circumstances = circumstances;
    this.aliases = aliases;
    this.beside = beside;
    this.automata = new AutomatonBudget(beforeAutomaton);
    this.index = index;
    this.schema = schema;
    this.nesting = new Nesting(schema);
    this.weights =
        new Weights(
            schema, statistics, this::countAutomaton, this::refuseInWrite, automata, expansions);
    this.clock = new SearchClock(nowMillis);
  }

  /** Options whose errors are parsing exceptions. */
  public static Options options(JsonNode json, String name) {
    return new Options(json, name, "parsing_exception");
  }

  /** A 400 for a query that is well formed but does not fit the mapping. */
  static ApiException unfit(String reason) {
    return new ApiException(400, "query_shard_exception", "failed to create query: " + reason);
  }

  /** The outer boost times the {@code boost} option. */
  static float boost(Options options, float outer) {
    return boost(outer, options.number("boost", 1));
  }

  static float boost(float outer, double own) {
    float boost = outer * (float) own;
    if (!(own >= 0 && boost <= MAX_BOOST)) {
      throw ApiException.badRequest(
          "a [boost] must be from 0 to " + MAX_BOOST + ", but is [" + own + "]");
    }
    return Math.abs(boost); // Lucene refuses negative zero.
  }

  /** The index's name if that is what the field holds, or else null. */
  public @Nullable String constantOf(String path) {
    return path.equals(MetadataFields.INDEX) ? index : null;
  }

  public Schema schema() {
    return schema;
  }

  /** Every node that Lucene turns into an automaton must be counted here. */
  public AutomatonBudget automata() {
    return automata;
  }

  public Nesting nesting() {
    return nesting;
  }

  public Preliminaries preliminaries() {
    return preliminaries;
  }

  /** Whoever reads them may decide by them which listings match. */
  public TermStatistics statistics() {
    return weights.statistics();
  }

  public Node startingWith(String field, String prefix) {
    return automata.count(new Node.Prefix(field, ValueQueries.limitedPattern(prefix)));
  }

  /** Whether its results are merged with those of other indexes. */
  public boolean isAmongOthers() {
    return !beside.isEmpty();
  }

  public Circumstances circumstances() {
    return circumstances;
  }

  /** Throws a 400 in a write by query, for something whose matches are not exact. */
  void refuseInWrite(String what) {
    if (circumstances.purpose() == Circumstances.Purpose.WRITE) {
      throw ApiException.badRequest(
          "a write by query does not support " + what + ". Search first, and write by id");
    }
  }

  public SearchClock clock() {
    return clock;
  }

  /** Whether anything that is parsed so far has read the statistics. */
  public boolean weighsTerms() {
    return weights.areRead();
  }

  Weights weights() {
    return weights;
  }

  /** What explains the scores of a query that was parsed here. */
  public Explainer explainer(Node query) {
    return weights.explainer(query);
  }

  /** A field to search, or null if it is not mapped, in which case nothing matches. */
  Mapped.@Nullable Leaf searchable(String path) {
    return searchable(path, false);
  }

  /** With {@code lenient}, nothing matches in a field that is not indexed, either. */
  Mapped.@Nullable Leaf searchable(String path, boolean lenient) {
    Mapped.Leaf field = schema.field(path);
    if (field == null) {
      return MetadataFields.searchable(path);
    } else if (field.searchable()) {
      return used(field);
    } else if (lenient) {
      return null;
    }
    throw unfit("Cannot search on field [" + path + "] since it is not indexed.");
  }

  /** Notes that the search reads the field, and returns it. */
  Mapped.Leaf used(Mapped.Leaf field) {
    newestField = Math.max(newestField, field.since());
    return field;
  }

  /** The fields that are read so far have no part in any score. */
  public void forgetFields() {
    newestField = 0;
  }

  void noteRespelling() {
    respelled = true;
  }

  /** Whether a word that is read so far has a {@link Respelling}. */
  public boolean hasRespelled() {
    return respelled;
  }

  /** The mapping version that added the newest of the fields that are read so far. */
  public int newestField() {
    return newestField;
  }

  /**
   * Every listing if one of the patterns, with {@code *} for any text, fits a name of the index.
   */
  Node inIndex(List<String> patterns) {
    List<String> names = new ArrayList<>(List.of(index));
    aliases.forEach(names::add);
    return patterns.stream().map(Glob::new).anyMatch(glob -> names.stream().anyMatch(glob::matches))
        ? Node.ALL
        : Node.NONE;
  }

  /** The type of a field to sort or aggregate on, or null if it is not mapped. */
  public @Nullable FieldType sortable(String path) {
    Mapped.Leaf field = schema.field(path);
    if (field == null) {
      MetadataFields.refuse(path, "sorted, aggregated or scored on in this way");
    } else if (!field.sortable()) {

      throw ApiException.badRequest(
          "Field [%s] of type [%s] has no doc values, so it cannot be sorted or aggregated on. Please use a keyword field instead."
              .formatted(path, field.type().name()));
    }
    return field == null ? null : used(field).type();
  }

  /**
   * As {@link #sortable}. An unmapped field takes its type from another index of the search, so
   * that their results can be merged.
   */
  public @Nullable FieldType aggregated(String path) {
    FieldType own = sortable(path);
    return own != null
        ? own
        : beside.stream()
            .flatMap(other -> Stream.ofNullable(other.field(path)))
            .map(Mapped.Leaf::type)
            .filter(type -> !(type instanceof FieldType.Text))
            .findFirst()
            .orElse(null);
  }

  /** The nested objects above a field, in the index that gives it its {@link #aggregated} type. */
  public List<String> nestedAbove(String path) {
    return Stream.concat(Stream.of(schema), beside.stream())
        .filter(each -> each.field(path) != null)
        .findFirst()
        .map(each -> each.nestedAbove(path))
        .orElse(List.of());
  }

  /** The name to give servers for a field. An unmapped one may hold another type by then. */
  public String luceneName(String path) {
    return schema.field(path) == null ? LuceneLayout.ABSENT : path;
  }

  /** Reads dates of a field, heeding the {@code format} and {@code time_zone} options. */
  public DateMath dates(DateFormat mapped, Options options) {
    String format = options.optionalText("format");
    String zone = options.optionalText("time_zone");
    try {
      return new DateMath(
          format == null ? mapped : DateFormat.of(format),
          zone == null ? ZoneOffset.UTC : ZoneId.of(zone),
          clock::millis);
    } catch (DateTimeException _) {
      throw options.unsupported("time_zone", String.valueOf(zone));
    }
  }

  DateMath dates(DateFormat mapped) {
    return new DateMath(mapped, ZoneOffset.UTC, clock::millis);
  }

  /** A query as it scores, and as it matches, which always goes by the real time. */
  private record Readings(Node scoring, @Nullable Node otherMatching) {}

  private Readings read(Options options, Function<Options, Node> parse) {
    Options unread = options.copy();
    int reads = clock.readsForScores();
    int clausesBefore = clauses;
    Node scoring = parse.apply(options);
    if (reads == clock.readsForScores()) {
      return new Readings(scoring, null);
    }
    clauses = clausesBefore;
    List<Nesting.InnerHits> innerHits = nesting.takeInnerHits();
    Node matching = clock.atRealTime(() -> parse.apply(unread));
    nesting.setInnerHits(innerHits);
    return new Readings(scoring, matching);
  }

  /** Parses a query, and notes its {@code _name} if it has one. */
  Node named(@Nullable String name, Options options, Function<Options, Node> parse) {
    if (name == null) {
      return parse.apply(options);
    }
    Readings query = read(options, parse);
    named = named.isEmpty() ? new HashMap<>() : named;
    named.put(name, Nodes.unscored(Objects.requireNonNullElse(query.otherMatching, query.scoring)));
    return query.scoring;
  }

  /** Parses a query, with the {@code min_score} among the options if there is one. */
  public Node withMinScore(Options options, Function<Options, Node> parse) {
    if (options.number("min_score", 0) <= 0) {
      return parse.apply(options);
    }
    Readings query = read(options, parse);
    return query.otherMatching == null
        ? withMinScore(query.scoring, options)
        : Nodes.filtered(query.scoring, withMinScore(query.otherMatching, options));
  }

  /** The same for a query that was parsed at the real time. */
  public Node withMinScore(Node query, Options options) {
    float least = (float) options.number("min_score", 0);
    filtersByScore |= least > 0;
    if (least > 0 && Nodes.weighsWords(query)) {
      refuseInWrite("[min_score] on the scores of words, which rest on estimated statistics");
    }
    return least > 0 ? new Node.MinScore(query, least) : query;
  }

  /** Whether the statistics decide which listings match, and so matter even without scores. */
  public boolean filtersByStatistics() {
    return filtersByScore || weights.decideMatches();
  }

  /** Whether the queries read so far ask more of the router than to send one plan. */
  public boolean needsMoreThanAPlan() {
    return !named.isEmpty()
        || nesting.hasInnerHits()
        || filtersByStatistics()
        || !preliminaries.premises().isEmpty()
        || preliminaries.next() != null;
  }

  /** The queries read so far that have a {@code _name}. */
  public Map<String, Node> named() {
    return named;
  }

  /** The queries read so far add no {@code matched_queries} or {@code inner_hits} to a hit. */
  public void hideFromHits() {
    named = Map.of();
    nesting.setInnerHits(List.of());
  }

  /** How many clauses have been counted. */
  public int clauses() {
    return clauses;
  }

  /** Goes back to an earlier count, when the clauses made since are thrown away. */
  void rewindClauses(int count) {
    clauses = count;
  }

  /** Counts a clause against the limit. */
  public void countClause() {
    if (++clauses > MAX_CLAUSES) {
      throw tooManyClauses();
    }
  }

  /** Counts what a pattern adds to its clause: every server builds an automaton for it. */
  void countAutomaton() {
    for (int i = 1; i < AUTOMATON_CLAUSES; i++) {
      countClause();
    }
  }

  static ApiException tooManyClauses() {
    return new ApiException(
        400,
        "too_many_clauses",
        "a search is limited to "
            + MAX_CLAUSES
            + " clauses, where a fuzzy, wildcard or phrase-prefix term counts as "
            + AUTOMATON_CLAUSES);
  }

  static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw ApiException.badRequest("queries may be nested at most " + MAX_DEPTH + " deep");
    }
  }
}
