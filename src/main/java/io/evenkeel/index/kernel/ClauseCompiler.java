package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns one search's nodes into clauses, and fetches the postings and columns that they read. */
final class ClauseCompiler {
  /** Each clause takes a bitmap, so this bounds the memory of a search. */
  private static final int MAX_CLAUSES = 256;

  private static final String NO_FIELD = "";
  private static final Clause[] NO_CLAUSES = {};

  private final Edition edition;
  private final Scratch scratch;
  private int clauses;
  private String lastField = NO_FIELD;
  private @Nullable Lengths lastLengths;

  ClauseCompiler(Edition edition, Scratch scratch) {
    this.edition = edition;
    this.scratch = scratch;
  }

  /** A clause with the node's matches and scores. */
  Clause scored(Node node) throws IOException, Declined {
    count();
    return switch (node) {
      case Node.Term n -> term(source(n), n.weight(), n.averageLength());
      case Node.Synonyms n -> term(source(n), n.weight(), n.averageLength());
      case Node.Phrase n when n.slop() == 0 -> term(source(n), n.weight(), n.averageLength());
      case Node.PhrasePrefix(Node.Phrase n) when n.slop() == 0 ->
          term(source(node), n.weight(), n.averageLength());
      case Node.Constant n -> new ConstantClause(filter(n.filter()), ordinary(n.score()));
      case Node.Bool n -> bool(n, true);
      case Node.DisMax n when n.tieBreaker() >= 0 && n.tieBreaker() <= 1 ->
          new DisMaxClause(each(n.choices(), true), n.tieBreaker(), scratch);
      default -> {
        if (!isFilter(node)) {
          throw new Declined("only Lucene scores this");
        }
        yield filter(node);
      }
    };
  }

  /** Whether the node is known to score nothing. */
  static boolean isFilter(Node node) {
    return switch (node) {
      case Node.All _, Node.None _, Node.Exists _, Node.Distance _, Node.Box _ -> true;
      case Node.TermSet _, Node.TermRange _, Node.Prefix _, Node.Wildcard _ -> true;
      case Node.NumberRange _, Node.NumberSet _ -> true;
      default -> false;
    };
  }

  /** A clause with the node's matches, whose scores are zero or are not to be asked for. */
  Clause filter(Node node) throws IOException, Declined {
    count();
    return switch (node) {
      case Node.All _ -> new Filters.All();
      case Node.None _ -> new Filters.AnyOf(NO_CLAUSES, scratch);
      case Node.TermSet n -> anyTerm(n);
      case Node.NumberRange n -> range(n.field(), n.min(), n.max());
      case Node.Distance n -> radius(n);
      case Node.Box n -> box(n);
      case Node.Constant n -> filter(n.filter());
      case Node.FunctionScore n -> filter(n.query());
      case Node.Bool n -> bool(n, false);
      case Node.DisMax n -> new Filters.AnyOf(each(n.choices(), false), scratch);
      default -> unscored(source(node));
    };
  }

  Clause range(String field, long min, long max) throws IOException, Declined {
    count();
    long[] slots = edition.deriveIfRepeated(new RangeSlots(field, min, max));
    return slots != null
        ? new Filters.Slots(slots, scratch)
        : new Filters.Range(edition.derive(new NumberColumn.Of(field)), min, max, scratch);
  }

  private Clause radius(Node.Distance radius) throws IOException, Declined {
    Region region = edition.deriveIfRepeated(new Region.Of(radius));
    if (region != null) {
      return region.clause(scratch);
    }
    PointColumn column = edition.derive(new PointColumn.Of(radius.field()));
    return new Filters.Radius(column, new Circle(radius), scratch);
  }

  private Clause box(Node.Box box) throws IOException, Declined {
    Postings postings = edition.deriveIfRepeated(source(box));
    return postings != null
        ? postings.clause(TermWeight.NONE, scratch)
        : new BoxClause(box, edition.derive(new PointColumn.Of(box.field())).points(), scratch);
  }

  private Clause unscored(PostingsSource source) throws IOException, Declined {
    return edition.derive(source).clause(TermWeight.NONE, scratch);
  }

  /** Leaves weights out, so that all searches share the postings. */
  private static PostingsSource source(Node node) {
    return switch (node) {
      case Node.Term n -> new PostingsSource.OfTerm(n.field(), n.text());
      case Node.Synonyms n ->
          new PostingsSource.OfNode(n.field(), new Node.Synonyms(n.field(), n.texts(), 1, 1), true);
      case Node.Phrase n -> new PostingsSource.OfNode(n.field(), unweighted(n), n.slop() == 0);
      case Node.PhrasePrefix(Node.Phrase n) ->
          new PostingsSource.OfNode(n.field(), new Node.PhrasePrefix(unweighted(n)), n.slop() == 0);
      default -> new PostingsSource.OfNode(NO_FIELD, node, false);
    };
  }

  private static Node.Phrase unweighted(Node.Phrase phrase) {
    return new Node.Phrase(phrase.field(), phrase.words(), phrase.slop(), 1, 1);
  }

  private Clause term(PostingsSource source, float weight, float averageLength)
      throws IOException, Declined {
    Postings postings = edition.derive(source);
    Lengths lengths = lastLengths;
    if (lengths == null || !source.field().equals(lastField)) {
      lengths = edition.derive(new Lengths.Of(source.field()));
      lastLengths = lengths;
      lastField = source.field();
    }
    return postings.clause(
        TermWeight.of(ordinary(weight), ordinary(averageLength), lengths), scratch);
  }

  Clause anyTerm(Node.TermSet set) throws IOException, Declined {
    if (set.field().equals(ListingFields.ID)) {
      return edition.withIds(set.texts()).clause(TermWeight.NONE, scratch);
    }
    var choices = new Clause[set.texts().size()];
    for (int i = 0; i < choices.length; i++) {
      count();
      choices[i] = unscored(new PostingsSource.OfTerm(set.field(), set.texts().get(i)));
    }
    return choices.length == 1 ? choices[0] : new Filters.AnyOf(choices, scratch);
  }

  private Clause bool(Node.Bool bool, boolean scored) throws IOException, Declined {
    List<Node> should = scored || bool.minimumShould() > 0 ? bool.should() : List.of();
    var parts =
        new BoolClause.Parts(
            each(bool.must(), scored),
            each(should, scored),
            each(bool.filter(), false),
            each(bool.mustNot(), false),
            Math.min(bool.minimumShould(), should.size() + 1));
    return new BoolClause(parts, scratch);
  }

  private Clause[] each(List<Node> nodes, boolean scored) throws IOException, Declined {
    Clause[] compiled = nodes.isEmpty() ? NO_CLAUSES : new Clause[nodes.size()];
    for (int i = 0; i < compiled.length; i++) {
      compiled[i] = scored ? scored(nodes.get(i)) : filter(nodes.get(i));
    }
    return compiled;
  }

  /** Bounds, and multiplying by zero for a non-match, need numbers that cannot overflow. */
  private static float ordinary(float number) throws Declined {
    if (!(number >= 0 && number < 1e30f)) {
      throw new Declined("an extreme weight");
    }
    return number;
  }

  private void count() throws Declined {
    if (++clauses > MAX_CLAUSES) {
      throw new Declined("too many clauses");
    }
  }
}
