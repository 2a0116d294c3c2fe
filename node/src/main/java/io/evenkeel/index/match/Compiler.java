package io.evenkeel.index.match;

import io.evenkeel.index.lucene.LuceneLeaves;
import io.evenkeel.index.match.Occurrences.Counted;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PackedTerms;
import io.evenkeel.query.plan.TermPacking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Binds one search's queries to one segment after another. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
public final class Compiler {
  /** With a longer list of numbers, the value of each candidate is read. */
  private static final int MOST_LISTED_NUMBERS = 64;

  private static final Clause[] NO_CLAUSES = {};

  private final Scratch scratch;
  private final BytesRef spelling = new BytesRef();
  private @Nullable LuceneLeaves lucene;
  private Node.@Nullable Distance lastDistance;
  private @Nullable Circle lastCircle;

  public Compiler(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The clause's working memory is taken from the scratch. Unless scored, its scores are 0. */
  public Clause compile(Node node, Segment in, boolean scored) {
    return switch (node) {
      case Node.Words n -> words(n, in, scored);
      case Node.Bool n -> bool(n, in, scored);
      case Node.DisMax n -> any(n.choices(), 1, n.tieBreaker(), in, scored);
      case Node.Distance n -> numbers(n.field(), in, f -> AreaClause.of(f, circle(n), scratch));
      case Node.NumberRange n ->
          numbers(n.field(), in, f -> RangeClause.of(f, n.min(), n.max(), in.size(), scratch));

      case Node.Constant n -> constant(compile(n.filter(), in, false), n.score(), scored);
      case Node.Phrase n when isExact(n) ->
          phrases(n.field(), List.of(n), n.weight(), n.averageLength(), in, scored);
      case Node.Phrase n when SlopCheck.canFind(n) -> SlopCheck.of(n, in, scored, scratch);
      case Node.Term _ -> compile(TermPacking.packed(node), in, scored);
      case Node.TermSet n when n.texts().size() <= Node.Words.MOST ->
          compile(TermPacking.packed(node), in, false);
      case Node.Prefix n -> prefix(n, in);
      case Node.TermSet n -> Expansion.ofList(n, in, scratch);
      case Node.TermRange n -> expanded(n, n.field(), in);
      case Node.Wildcard n -> expanded(n, n.field(), in);
      case Node.Regexp n -> expanded(n, n.field(), in);
      case Node.NearPrefix n -> FuzzyTerms.starting(n, in, scratch);
      case Node.AtLeast n ->
          new AtLeastClause(compile(n.query(), in, true), n.required(), in, scratch);
      case Node.Caseless n -> expanded(n, n.field(), in);
      case Node.Fuzzy n -> fuzzy(n, in, scored);
      case Node.Slice n -> new SliceClause(n, in, scratch);
      case Node.Scripted n -> SegmentScript.filter(n.script(), in, scratch);
      case Node.Smallest n -> smallest(n, in);
      case Node.Before n -> new BeforeClause(n, in, scratch);
      case Node.PastCursor n -> compile(n.filter(), in, false);
      case Node.Pinned _, Node.InView _ ->
          throw new IllegalArgumentException("an index has no pinned views");
      case Node.All _ -> Clause.ALL;
      case Node.None _ -> Clause.NONE;
      case Node.Exists n -> exists(n.field(), in);
      case Node.Synonyms n ->
          anyTerm(n.field(), n.texts(), n.weight(), n.averageLength(), in, scored);
      case Node.PhrasePrefix(Node.Phrase n) when isExact(node) ->
          phrases(n.field(), List.of(node), n.weight(), n.averageLength(), in, scored);
      case Node.AnyPhrase n when n.spellings().stream().allMatch(Compiler::isExact) ->
          phrases(n.field(), n.spellings(), n.weight(), n.averageLength(), in, scored);
      case Node.NumberSet n -> numbers(n.field(), in, f -> anyNumber(f, n.values(), in));
      case Node.Box n -> numbers(n.field(), in, f -> Rectangle.clause(f, n, scratch));
      case Node.FunctionScore n -> scored ? rescored(n, in) : compile(n.query(), in, false);
      case Node.MinScore n -> new MinScoreClause(compile(n.query(), in, true), n, scored, scratch);
      case Node.Nested n -> NestedClause.of(n, in, scored, this, scratch);
      case Node.Near n -> NearClause.of(n, in, scored, scratch);
      case Node.Within n -> NearClause.within(n, in, scored, scratch);
      case Node.Listed n -> ListedClause.of(n, in, scored, scratch);
      case Node.Blend n ->
          scored ? BlendClause.of(n, in, this, scratch) : compile(n.query(), in, false);
      case Node.Polygon n -> numbers(n.field(), in, f -> Outlines.polygon(f, n, scratch));
      case Node.Ring n -> numbers(n.field(), in, f -> Outlines.ring(f, n, false, scratch));
      case Node.PlaneRing(var n) -> numbers(n.field(), in, f -> Outlines.ring(f, n, true, scratch));
      default -> byLucene(node, in, scored);
    };
  }

  private Clause words(Node.Words node, Segment in, boolean scored) {
    TermField field = in.terms(node.field());
    if (field == null) {
      return Clause.NONE;
    }
    PackedTerms given = node.terms();
    var terms = new Postings[given.count()];
    float[] weights = new float[terms.length];
    int count = 0;
    for (int i = 0; i < terms.length; i++) {
      Postings term = field.postings(given.text(i, spelling), given.hash(i), scratch.buffer);
      if (term != null) {
        terms[count] = term;
        weights[count++] = given.weight(i);
      } else if (node.all()) {
        return Clause.NONE;
      }
    }
    if (count == 0) {
      return Clause.NONE;
    }
    terms = count == terms.length ? terms : Arrays.copyOf(terms, count);
    boolean all = node.all() || count == 1;
    Clause matcher = all ? AllOf.terms(terms, in.size()) : AnyTerm.of(terms, in.size(), scratch);
    return scored
        ? new TermScores(matcher, terms, weights, all, field, node.averageLength(), scratch)
        : matcher;
  }

  private @Nullable PostingsClause postings(TermField field, String text, Segment in) {
    Postings postings = field.postings(scratch.utf8(text), scratch.buffer);
    return postings == null ? null : new PostingsClause(postings, in.size());
  }

  private Clause anyTerm(
      String name, List<String> texts, float weight, float length, Segment in, boolean scored) {
    TermField field = in.terms(name);
    if (field == null) {
      return Clause.NONE;
    }
    List<Counted> terms = new ArrayList<>(texts.size());
    for (int i = 0; i < texts.size(); i++) {
      PostingsClause term = postings(field, texts.get(i), in);
      if (term != null) {
        terms.add(new Counted(term, term));
      }
    }
    return weighed(terms, field, weight, length, scored);
  }

  private Clause smallest(Node.Smallest node, Segment in) {
    TermField field = in.terms(node.field());
    PostingsClause term = field == null ? null : postings(field, node.text(), in);
    if (field == null || term == null) {
      return Clause.NONE;
    }
    return field.isColumn()
        ? term
        : AllOf.of(new Clause[] {term, new SmallestClause(field, node.text(), scratch)});
  }

  private Clause fuzzy(Node.Fuzzy node, Segment in, boolean scored) {
    TermField field = in.terms(node.field());
    Clause near = field == null ? Clause.NONE : FuzzyTerms.of(node, field, in, scored, scratch);
    return near == null ? byLucene(node, in, scored) : near;
  }

  private Clause prefix(Node.Prefix node, Segment in) {
    TermField field = in.terms(node.field());
    Clause listed =
        field == null
            ? Clause.NONE
            : Prefixes.of(field, new BytesRef(node.prefix()), Prefixes.MOST_TERMS, scratch);
    return listed == null ? expanded(node, node.field(), in) : listed;
  }

  private Clause expanded(Node node, String name, Segment in) {
    TermField field = in.terms(name);
    if (field == null || field.size() == 0) {
      return Clause.NONE;
    }
    ClauseMemory memory = scratch.newClauseMemory();
    return new Expansion(
        field, each -> lucene().expand(node, field, scratch.buffer, memory.anew(), each), scratch);
  }

  private static Node.Phrase phraseOf(Node phraseOrPrefix) {
    return phraseOrPrefix instanceof Node.PhrasePrefix prefix
        ? prefix.phrase()
        : (Node.Phrase) phraseOrPrefix;
  }

  private static boolean isExact(Node node) {
    return phraseOf(node).slop() == 0
        && Phrases.canFind(phraseOf(node).words(), node instanceof Node.PhrasePrefix);
  }

  private Clause phrases(
      String name, List<Node> spellings, float weight, float length, Segment in, boolean scored) {
    TermField field = in.terms(name);
    if (field == null) {
      return Clause.NONE;
    }
    List<Counted> found = new ArrayList<>(2);
    for (Node spelling : spellings) {
      boolean prefix = spelling instanceof Node.PhrasePrefix;
      Phrases.find(field, phraseOf(spelling).words(), prefix, scored, scratch, found);
    }
    return weighed(found, field, weight, length, scored);
  }

  private Clause weighed(
      List<Counted> choices, TermField field, float weight, float length, boolean scored) {
    Counted any = AnyOccurrences.of(choices, scored, scratch);
    if (any == null) {
      return Clause.NONE;
    }
    if (!scored || any.matcher() == Clause.NONE) {
      return any.matcher();
    }
    return any.occurrences() instanceof PostingsClause term
        ? new TermScores(
            any.matcher(),
            new Postings[] {term.postings},
            new float[] {weight},
            true,
            field,
            length,
            scratch)
        : new Bm25Clause(any, field, weight, length, scratch);
  }

  /** As in Lucene, the score is the sum of the must clauses plus the sum of the should clauses. */
  private Clause bool(Node.Bool bool, Segment in, boolean scored) {
    // Words come first, since one that the segment lacks settles the matter.
    Clause[] musts = all(bool.must(), in, scored);
    Clause[] filters = musts == null ? null : all(bool.filter(), in, false);
    if (musts == null || filters == null) {
      return Clause.NONE;
    }
    Clause should = any(bool.should(), bool.minimumShould(), 1, in, scored);
    int others = musts.length + filters.length;
    if (others == 0 && bool.mustNot().isEmpty()) {
      return should;
    }
    var required = Arrays.copyOf(musts, others + bool.mustNot().size() + 1);
    System.arraycopy(filters, 0, required, musts.length, filters.length);
    for (int i = 0; i < bool.mustNot().size(); i++) {
      required[others + i] = Not.of(compile(bool.mustNot().get(i), in, false), scratch);
    }
    required[required.length - 1] = should;
    Clause matcher = AllOf.of(required);
    if (!scored) {
      return matcher;
    }
    return Sum.of(
        matcher,
        should == Clause.ALL ? musts : new Clause[] {Sum.of(Clause.ALL, musts, scratch), should},
        scratch);
  }

  /** Returns null as soon as one matches nothing. */
  private Clause @Nullable [] all(List<Node> nodes, Segment in, boolean scored) {
    Clause[] clauses = nodes.isEmpty() ? NO_CLAUSES : new Clause[nodes.size()];
    for (int i = 0; i < clauses.length; i++) {
      clauses[i] = compile(nodes.get(i), in, scored);
      if (clauses[i] == Clause.NONE) {
        return null;
      }
    }
    return clauses;
  }

  private Clause any(List<Node> nodes, int minimum, float part, Segment in, boolean scored) {
    if (minimum == 0 && (nodes.isEmpty() || !scored)) {
      return Clause.ALL;
    }
    var found = new Clause[nodes.size()];
    int count = 0;
    for (int i = 0; i < found.length; i++) {
      found[count] = compile(nodes.get(i), in, scored);
      count += found[count] == Clause.NONE ? 0 : 1;
    }
    if (count < Math.max(1, minimum)) {
      return minimum == 0 ? Clause.ALL : Clause.NONE;
    } else if (count == 1 && minimum == 1) {
      return found[0];
    }
    Clause[] choices = count == found.length ? found : Arrays.copyOf(found, count);
    return scored
        ? Best.of(choices, minimum, part, scratch)
        : AnyOf.of(choices, minimum, false, scratch);
  }

  private static Clause constant(Clause filter, float score, boolean scored) {
    return scored && filter != Clause.NONE ? Scoring.constant(filter, score) : filter;
  }

  private Clause exists(String name, Segment in) {
    VectorField vectors = in.vectorFields().get(name);
    if (vectors != null) {
      return NearClause.present(vectors, scratch);
    }
    TermField terms = in.terms(name);
    return terms != null
        ? new PostingsClause(terms.present(scratch.buffer), in.size())
        : numbers(
            name, in, f -> RangeClause.of(f, Long.MIN_VALUE, Long.MAX_VALUE, in.size(), scratch));
  }

  private static Clause numbers(String name, Segment in, Function<NumberField, Clause> clause) {
    NumberField field = in.numbers(name);
    return field == null ? Clause.NONE : clause.apply(field);
  }

  private Clause anyNumber(NumberField field, List<Long> values, Segment in) {
    if (field.bins() != null && values.size() <= MOST_LISTED_NUMBERS) {
      return AnyOf.of(
          values.stream()
              .map(one -> RangeClause.of(field, one, one, in.size(), scratch))
              .toArray(Clause[]::new),
          1,
          false,
          scratch);
    }
    long[] sorted = values.stream().mapToLong(Long::longValue).toArray();
    return new ValueClause(field, value -> Arrays.binarySearch(sorted, value) >= 0, scratch);
  }

  Circle circle(Node.Distance distance) {
    if (lastCircle == null || !distance.equals(lastDistance)) {
      lastDistance = distance;
      lastCircle = new Circle(distance.latitude(), distance.longitude(), distance.meters());
    }
    return lastCircle;
  }

  private Clause rescored(Node.FunctionScore node, Segment in) {
    Clause[] filters =
        node.rescoring().parts().stream()
            .map(part -> compile(part.filter(), in, false))
            .toArray(Clause[]::new);
    return new FunctionClause(
        compile(node.query(), in, true),
        AnyOf.of(filters, 0, true, scratch),
        node.rescoring(),
        in,
        scratch);
  }

  private Clause byLucene(Node node, Segment in, boolean scored) {
    ClauseMemory memory = scratch.newClauseMemory();
    Scorer scorer = lucene().scorer(node, in, scored, scratch.buffer, memory);
    return scorer == null ? Clause.NONE : new LuceneClause(scorer, scored, memory, scratch);
  }

  private LuceneLeaves lucene() {
    if (lucene == null) {
      lucene = new LuceneLeaves();
    }
    return lucene;
  }
}
