package io.evenkeel.index.kernel;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.LuceneLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;

/** Searches of the usual shapes, each made from a listing of a segment, whatever its fields. */
public final class MadeUpPlans {
  /** A facet on a field with more, such as one of links, would take much of the heap. */
  private static final int MOST_FACET_VALUES = 10_000;

  private static final int MOST_TEXTS = 3;

  private final Segment segment;
  private final SplittableRandom random;
  private final List<String> texts = new ArrayList<>();
  private final List<String> keywords = new ArrayList<>();
  private final List<String> numbers = new ArrayList<>();
  private final List<String> places = new ArrayList<>();
  private final TokenBuffer tokens = new TokenBuffer();
  private final BytesRefBuilder bytes = new BytesRefBuilder();
  private int slot;

  /** The segment must have a slot, and be held while this is used. */
  public MadeUpPlans(Segment segment, SplittableRandom random) {
    this.segment = segment;
    this.random = random;
    segment.termFields().forEach((name, field) -> (field.isText() ? texts : keywords).add(name));
    for (Map.Entry<String, ? extends NumberField> field : segment.numberFields().entrySet()) {
      (field.getValue().holdsPoints() ? places : numbers).add(field.getKey());
    }
  }

  public Plan next() {
    slot = random.nextInt(segment.size());
    List<Node> filters = new ArrayList<>();
    List<Node> excluded = new ArrayList<>();
    if (!places.isEmpty() && !oneIn(5)) {
      filters.add(radius(oneOf(places)));
    }
    if (!numbers.isEmpty() && oneIn(3)) {
      String field = oneOf(numbers);
      long most = oneIn(4) ? value(field, random.nextInt(segment.size())) : Long.MAX_VALUE;
      filters.add(
          oneIn(8)
              ? new Node.Exists(field)
              : new Node.NumberRange(field, value(field, slot), most));
    }
    if (oneIn(4)) {
      String field = oneOf(keywords);
      List<String> values = new ArrayList<>(words(field, slot, 1));
      for (int more = random.nextInt(oneIn(10) ? 50 : 2); more > 0; more--) {
        // Most of the ids that a user has saved are on other servers.
        values.addAll(
            oneIn(2) ? List.of("-" + more) : words(field, random.nextInt(segment.size()), 1));
      }
      (oneIn(5) ? excluded : filters).add(Nodes.termSet(field, values));
    }
    List<Node> must = texts.isEmpty() || oneIn(8) ? List.of() : List.of(text(oneIn(8)));
    List<Node> should =
        texts.isEmpty() || !oneIn(12)
            ? List.of()
            : oneIn(3) ? List.of(text(true), text(true)) : List.of(text(true));
    Node query =
        Nodes.bool(
            must,
            should,
            filters.isEmpty() && must.isEmpty() ? List.of(Node.ALL) : filters,
            excluded,
            0);
    int hits = oneIn(30) ? 0 : 3 + random.nextInt(oneIn(10) ? 30 : 6);
    if (numbers.isEmpty() || !oneIn(4)) {
      return new Plan(query, null, List.of(), List.of(), hits, hits > 0, facets());
    }
    var key = new SortKey.Numeric(oneOf(numbers), true, true, Long.MIN_VALUE);
    List<SortValue> after = oneIn(8) ? List.of(SortValue.of(value(key.field(), slot))) : List.of();
    return new Plan(query, null, List.of(key), after, hits, false, facets());
  }

  private Node text(boolean phrase) {
    List<String> words = words(oneOf(texts), slot, (phrase ? 2 : 1) + random.nextInt(3));
    boolean all = !oneIn(5);
    List<Node> choices = new ArrayList<>();
    for (String field :
        oneIn(4) ? List.of(oneOf(texts)) : texts.stream().limit(MOST_TEXTS).toList()) {
      choices.add(words.isEmpty() ? Node.NONE : text(field, words, phrase, all));
    }
    return Nodes.disMax(choices, 0);
  }

  private Node text(String name, List<String> words, boolean phrase, boolean all) {
    TermField field = Objects.requireNonNull(segment.terms(name));
    float length = field.averageLength();
    // Short fields, such as titles, usually weigh more.
    float boost = length < 20 ? 3 : 1;
    List<Node> terms = new ArrayList<>();
    List<Node.Phrase.Word> inOrder = new ArrayList<>();
    for (String word : words) {
      bytes.copyChars(word);
      int number = field.find(bytes.get());
      float idf = Bm25.idf(number < 0 ? 0 : field.listings(number), segment.size());
      terms.add(new Node.Term(name, word, boost * idf, length));
      inOrder.add(new Node.Phrase.Word(word, inOrder.size()));
    }
    if (phrase && words.size() > 1) {
      return new Node.Phrase(name, inOrder, 0, 5 * boost, length);
    }
    return all ? Nodes.bool(terms, List.of(), List.of(), List.of(), 0) : Nodes.anyOf(terms);
  }

  /** Up to that many terms in a row from a listing. */
  private List<String> words(String name, int from, int count) {
    TermField field = Objects.requireNonNull(segment.terms(name));
    IntsRef all = field.tokens(from, tokens);
    List<String> words = new ArrayList<>();
    for (int at = random.nextInt(Math.max(1, all.length));
        at < all.length && words.size() < count;
        at++) {
      if (all.ints[all.offset + at] >= 0) {
        words.add(field.term(all.ints[all.offset + at], bytes).utf8ToString());
      }
    }
    return words;
  }

  private Node radius(String field) {
    long point = value(field, slot);
    return new Node.Distance(
        field,
        GeoEncodingUtils.decodeLatitude((int) (point >> 32)),
        GeoEncodingUtils.decodeLongitude((int) point),
        random.nextDouble(2_000, 100_000));
  }

  private long value(String name, int of) {
    NumberField field = Objects.requireNonNull(segment.numbers(name));
    return field.start(of) < field.end(of) ? field.value(field.start(of)) : 0;
  }

  private List<AggPlan> facets() {
    List<AggPlan> facets = new ArrayList<>();
    for (int left = oneIn(3) ? 2 + random.nextInt(2) : 0; left > 0; left--) {
      String field = oneOf(keywords);
      if (!field.equals(LuceneLayout.ID)
          && Objects.requireNonNull(segment.terms(field)).size() <= MOST_FACET_VALUES) {
        facets.add(new AggPlan.Terms(field, false, 100, AggPlan.Order.COUNT_DESCENDING, List.of()));
      }
    }
    if (!facets.isEmpty() && !numbers.isEmpty() && oneIn(2)) {
      String field = oneOf(numbers);
      long cut = value(field, slot);
      var ranges =
          List.of(new AggPlan.Range(Long.MIN_VALUE, cut), new AggPlan.Range(cut, Long.MAX_VALUE));
      facets.add(new AggPlan.Ranges(field, ranges, List.of()));
    }
    return facets;
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
