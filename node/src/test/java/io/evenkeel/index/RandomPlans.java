package io.evenkeel.index;

import static io.evenkeel.index.Sample.some;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Random plans over the fields of a {@link Sample}. */
final class RandomPlans {
  private final Random random;
  private boolean everyKind;
  private float boost = 1;

  RandomPlans(Random random) {
    this.random = random;
  }

  /** Adds the queries that {@link PlainScan} does not know. */
  RandomPlans withEveryKindOfQuery() {
    everyKind = true;
    return this;
  }

  RandomPlans boostedBy(float factor) {
    boost = factor;
    return this;
  }

  Plan plan() {
    List<SortKey> sort = some(Math.max(0, random.nextInt(5) - 2), this::sortKey);
    boolean scored =
        sort.isEmpty() || sort.stream().anyMatch(SortKey.Score.class::isInstance) || oneIn(4);
    int topN = oneIn(8) ? 0 : 1 + random.nextInt(oneIn(8) ? 300 : 15);
    return new Plan(
        node(random.nextInt(4)),
        oneIn(6) ? node(1) : null,
        sort,
        oneIn(3) ? sort.stream().map(this::cursor).toList() : List.of(),
        topN,
        scored && topN > 0,
        some(Math.max(0, random.nextInt(5) - 2), () -> aggregation(oneIn(4) ? 1 : 0)));
  }

  private Node node(int depth) {
    if (everyKind && oneIn(6)) {
      return unusual(depth);
    }
    if (depth == 0 || oneIn(5)) {
      return oneIn(3) ? filter() : oneIn(8) ? phrase() : term();
    }
    if (oneIn(8)) {
      return new Node.Constant(node(depth - 1), 0.5f + random.nextInt(3));
    }
    if (oneIn(3)) {
      return new Node.DisMax(children(2 + random.nextInt(2), depth), oneIn(2) ? 0 : 0.3f);
    }
    List<Node> must = children(oneIn(2) ? 0 : 1 + random.nextInt(2), depth);
    List<Node> filter = some(oneIn(2) ? 0 : 1, () -> oneIn(4) ? node(depth - 1) : filter());
    int least = must.isEmpty() && filter.isEmpty() ? 1 : 0;
    List<Node> should = children(least == 0 && oneIn(2) ? 0 : 1 + random.nextInt(4), depth);
    int minimum = oneIn(4) ? Math.max(least, random.nextInt(should.size() + 1)) : least;
    return new Node.Bool(must, should, filter, children(oneIn(5) ? 1 : 0, depth), minimum);
  }

  private List<Node> children(int count, int depth) {
    return some(count, () -> node(depth - 1));
  }

  private Node term() {
    return oneIn(10)
        ? new Node.Term(oneOf(Sample.KEYWORDS), Sample.keyword(random), weight(), 1.5f)
        : new Node.Term(oneOf(Sample.TEXTS), commonWord(), weight(), averageLength());
  }

  private Node unusual(int depth) {
    List<String> words = some(3, this::commonWord).stream().distinct().sorted().toList();
    return switch (random.nextInt(9)) {
      case 6 ->
          new Node.Wildcard("body", Sample.word(random).replaceFirst(".$", oneIn(2) ? "?" : "*1"));
      case 7 ->
          new Node.TermSet(
              "_id",
              some(200, () -> "id" + random.nextInt(9000)).stream().distinct().sorted().toList());
      case 0 -> new Node.Synonyms("body", words, weight(), averageLength());
      case 1 -> new Node.Fuzzy("body", Sample.word(random), 1, 0, true, weight(), averageLength());
      case 2 -> new Node.TermRange("body", words.getFirst(), oneIn(2), words.getLast(), oneIn(2));
      case 3 ->
          new Node.NumberSet(
              oneOf(Sample.NUMBERS),
              some(oneIn(4) ? 200 : 3, () -> Sample.number(random)).stream()
                  .distinct()
                  .sorted()
                  .toList());
      case 4 -> new Node.Prefix("body", Sample.word(random));
      case 5 -> rescored(Math.max(0, depth - 1));
      default -> phrase();
    };
  }

  /** Some words over two fields, perhaps with a filter, an optional clause and functions. */
  Node resultsPage() {
    List<String> words = some(1 + random.nextInt(4), this::commonWord).stream().distinct().toList();
    boolean all = words.size() < 4 && oneIn(2);
    List<Node> fields = List.of(words("title", words, all, 3), words("body", words, all, 1));
    Node text =
        switch (random.nextInt(8)) {
          case 0 -> words("tags", List.of("k0", "k1", "k5"), false, 1);
          case 1 -> new Node.Bool(List.of(), fields, List.of(), List.of(), 1);
          case 2, 3, 4 -> oneOf(fields);
          default -> new Node.DisMax(fields, oneIn(4) ? 0.3f : 0);
        };
    List<Node> optional = some(oneIn(4) ? 1 : 0, () -> oneIn(2) ? phrase() : term());
    List<Node> filters = some(oneIn(3) ? 1 : 0, this::filter);
    Node query =
        oneIn(12)
            ? new Node.Bool(List.of(), List.of(text), List.of(filter()), List.of(), 0)
            : new Node.Bool(List.of(text), optional, filters, List.of(), 0);
    return oneIn(2) ? query : new Node.FunctionScore(query, rescoring());
  }

  private Node words(String field, List<String> words, boolean all, float factor) {
    float length = averageLength();
    List<Node> terms =
        words.stream()
            .<Node>map(
                word ->
                    new Node.Term(field, word, factor * weight() / (oneIn(6) ? 100 : 1), length))
            .toList();
    return new Node.Bool(
        all ? terms : List.of(), all ? List.of() : terms, List.of(), List.of(), all ? 0 : 1);
  }

  Node rescored(int depth) {
    return new Node.FunctionScore(node(depth), rescoring());
  }

  private Rescoring rescoring() {
    var curve = new Rescoring.Curve(oneOf(List.of(Rescoring.Shape.values())), 10, 900, 0.5);
    double[] at = Sample.point(random);
    List<Rescoring.Formula> formulas =
        List.of(
            new Rescoring.Formula.One(),
            new Rescoring.Formula.FieldValue(
                oneOf(Sample.NUMBERS),
                false,
                0.001f,
                Rescoring.Modifier.SQUARE,
                random.nextInt(9000)),
            new Rescoring.Formula.NumberDecay(oneOf(Sample.NUMBERS), false, 700, curve),
            new Rescoring.Formula.DistanceDecay(
                oneOf(Sample.POINTS),
                at[0],
                at[1],
                new Rescoring.Curve(curve.shape(), 10, at[0] < 41 ? 30_000 : 900, 0.5)));
    return new Rescoring(
        some(
            1 + random.nextInt(2),
            () ->
                new Rescoring.Part(
                    oneIn(2) ? Node.ALL : filter(), oneOf(formulas), weight() / boost)),
        oneOf(List.of(Rescoring.ScoreMode.values())),
        oneOf(List.of(Rescoring.BoostMode.values())),
        oneIn(2) ? 3 : Float.MAX_VALUE);
  }

  Node phrase() {
    if (everyKind && oneIn(10)) {
      return new Node.AnyPhrase("body", some(2, () -> spelling(0)), weight(), averageLength());
    }
    return spelling(everyKind && oneIn(6) ? 1 + random.nextInt(3) : 0);
  }

  private Node spelling(int slop) {
    List<Node.Phrase.Word> words = new ArrayList<>();
    for (int position = 0, left = oneIn(3) ? 3 + random.nextInt(2) : 2; left > 0; left--) {
      words.add(new Node.Phrase.Word(commonWord(), position));
      position += everyKind && oneIn(8) ? 2 : 1;
    }
    var phrase = new Node.Phrase("body", words, slop, weight(), averageLength());
    return oneIn(4) ? new Node.PhrasePrefix(phrase) : phrase;
  }

  private String commonWord() {
    return oneIn(2) ? "w" + random.nextInt(4) : Sample.word(random);
  }

  Node filter() {
    return switch (random.nextInt(11)) {
      case 10 -> box();
      case 9 ->
          new Node.TermSet(
              "_id",
              some(40, () -> "id" + random.nextInt(900)).stream().distinct().sorted().toList());
      case 0 -> oneIn(4) ? Node.NONE : Node.ALL;
      case 1 -> new Node.Exists(oneOf(List.of("kind", "tags", "pay", "sizes", "place")));
      case 2, 3 ->
          new Node.TermSet(
              oneOf(Sample.KEYWORDS),
              some(1 + random.nextInt(3), () -> Sample.keyword(random)).stream()
                  .distinct()
                  .sorted()
                  .toList());
      case 4, 5 -> {
        AggPlan.Range range = range();
        yield new Node.NumberRange(oneOf(Sample.NUMBERS), range.min(), range.max());
      }
      case 6 -> new Node.Prefix(oneOf(Sample.KEYWORDS), Sample.keyword(random));
      default -> {
        double[] at = Sample.point(random);
        double meters = Math.pow(10, 3 + random.nextDouble(oneIn(4) ? 4.5 : 2.2));
        yield new Node.Distance(oneOf(Sample.POINTS), at[0], at[1], meters);
      }
    };
  }

  /** Its edges often run through listings, and it often crosses the date line. */
  private Node box() {
    double[] one = oneIn(8) ? new double[] {90, 180} : Sample.point(random);
    double[] other = oneIn(8) ? new double[] {90, oneIn(2) ? 180 : -180} : Sample.point(random);
    double bottom = Math.min(one[0], other[0]);
    return new Node.Box(oneOf(Sample.POINTS), bottom, Math.max(one[0], other[0]), one[1], other[1]);
  }

  private AggPlan.Range range() {
    long min = Sample.number(random);
    return new AggPlan.Range(
        oneIn(4) ? Long.MIN_VALUE : min, oneIn(3) ? Long.MAX_VALUE : min + random.nextInt(1500));
  }

  private AggPlan aggregation(int depth) {
    List<AggPlan> subs = some(depth, () -> aggregation(0));
    AggPlan.Order order = oneOf(List.of(AggPlan.Order.values()));
    int limit = oneIn(2) ? 1 + random.nextInt(6) : 50;
    boolean numeric = oneIn(2);
    String field = oneOf(numeric ? Sample.NUMBERS : Sample.KEYWORDS);
    Supplier<String> key =
        () -> numeric ? String.valueOf(Sample.number(random)) : Sample.keyword(random);
    String missing = oneIn(2) ? null : key.get();
    return switch (random.nextInt(11)) {
      case 8 ->
          new AggPlan.ChosenTerms(
              new AggPlan.Terms(field, numeric, limit, order, subs),
              missing,
              null,
              new AggPlan.Keys(some(2, key), null));
      case 9 -> new AggPlan.Distinct(field, numeric, 100_000, missing);
      case 10 ->
          new AggPlan.Histogram(
              oneOf(Sample.NUMBERS),
              oneIn(2)
                  ? new Rounding.ByWidth(false, 300, 7)
                  : new Rounding.ByTime(Rounding.Unit.FIXED, 300, "Z", 7),
              new AggPlan.Range(Long.MIN_VALUE, Long.MAX_VALUE),
              oneIn(2) ? null : Sample.number(random),
              subs);
      case 0 -> new AggPlan.Stats(oneOf(Sample.NUMBERS), false);
      case 1 -> new AggPlan.Filters(children(2, 2), subs);
      case 2 -> new AggPlan.Terms(oneOf(Sample.NUMBERS), true, limit, order, subs);
      case 3, 4 -> new AggPlan.Ranges(oneOf(Sample.NUMBERS), some(3, this::range), subs);
      default -> new AggPlan.Terms(oneOf(Sample.KEYWORDS), false, limit, order, subs);
    };
  }

  private SortKey sortKey() {
    boolean descending = random.nextBoolean();
    double[] at = Sample.point(random);
    return switch (random.nextInt(8)) {
      case 0 -> new SortKey.Score(!oneIn(4));
      case 1 -> new SortKey.Id(descending);
      case 2 -> new SortKey.Keyword(oneOf(Sample.KEYWORDS), descending, oneIn(2), oneIn(2));
      case 3 -> {
        var one = new SortKey.Distance(oneOf(Sample.POINTS), descending, oneIn(2), at[0], at[1]);
        double[] too = Sample.point(random);
        var other = new SortKey.Distance(one.field(), descending, one.useMax(), too[0], too[1]);
        yield oneIn(2) ? one : new SortKey.Distances(List.of(one, other));
      }
      default ->
          new SortKey.Numeric(
              oneOf(Sample.NUMBERS),
              descending,
              oneIn(2),
              oneOf(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 500L)));
    };
  }

  private SortValue cursor(SortKey key) {
    return switch (key) {
      case SortKey.Score _ -> SortValue.ofDouble(random.nextInt(6) * 0.5);
      case SortKey.NumberAsText _ -> SortKey.NumberAsText.MISSING;
      case SortKey.Id _ -> SortValue.of("id" + random.nextInt(500));
      case SortKey.Keyword k -> oneIn(5) ? k.missing() : SortValue.of(Sample.keyword(random));
      case SortKey.Distance _,
          SortKey.Distances _,
          SortKey.OnPlane _,
          SortKey.Nested _,
          SortKey.Scripted _ ->
          SortValue.ofDouble(random.nextDouble(100_000));
      case SortKey.Numeric k -> SortValue.of(oneIn(8) ? k.missing() : Sample.number(random));
    };
  }

  private float weight() {
    return boost * (0.1f + random.nextFloat(6));
  }

  private float averageLength() {
    return oneOf(List.of(1.5f, 19.5f, 20.25f, 60f));
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
