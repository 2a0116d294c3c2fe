package io.evenkeel.index.match;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.query.lucene.EditWalk;
import io.evenkeel.query.lucene.NearTerms;
import io.evenkeel.query.plan.Node;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Finds a field's terms that are within a few edits of a text, and weighs each by its nearness. */
public final class FuzzyTerms {
  /** Hears of a term, and its {@link Node.Fuzzy#nearness}. */
  public interface Visitor {
    void visit(int number, float nearness);
  }

  /** Lucene rounds the sum of more terms than this in parts. */
  private static final int MOST_TERMS = 16_384;

  /** Each of so many is looked up for each slot that is scored. More are read term by term. */
  private static final int FEW_TERMS = Node.Words.MOST;

  private FuzzyTerms() {}

  /** Null if the terms found are too many, and Lucene must run it. */
  static @Nullable Clause of(
      Node.Fuzzy node, TermField field, Segment in, boolean scored, Scratch scratch) {
    var numbers = new IntArrayList();
    var weighed = new FloatArrayList();
    forEach(
        node,
        field,
        in,
        scratch,
        (number, nearness) -> {
          numbers.add(number);
          weighed.add(node.weight() * Math.max(0, nearness));
        });
    if (numbers.isEmpty()) {
      return Clause.NONE;
    } else if (numbers.size() > MOST_TERMS || !scratch.mayHoldTerms(numbers.size())) {
      return null;
    }
    var terms = new Postings[numbers.size()];
    Arrays.setAll(terms, i -> field.postings(numbers.get(i), scratch.buffer));
    Clause any = AnyTerm.of(terms, field.slots(), scratch);
    float[] weights = weighed.buffer;
    if (!scored) {
      return any;
    }
    return terms.length <= FEW_TERMS
        ? new TermScores(
            any, terms, weights, terms.length == 1, field, node.averageLength(), scratch)
        : new ManyTermScores(any, terms, weights, node.averageLength(), scratch);
  }

  /** Visits the near terms, in no set order. */
  public static void forEach(
      Node.Fuzzy node, TermField field, Segment in, Scratch scratch, Visitor visitor) {
    int[] text = node.text().codePoints().toArray();
    if (text.length > EditDistance.LONGEST
        || field.size() > TermLetters.MOST_TERMS
        || !field.letters().prepare(field, in)) {
      var buffer = new BytesRefBuilder();
      walk(
          EditWalk.of(NearTerms.of(node)),
          field,
          scratch,
          (rank, _, edits) -> {
            int length = UnicodeUtil.codePointCount(field.termAt(rank, buffer));
            visitor.visit(
                field.numberAt(rank), Node.Fuzzy.nearness(edits, Math.min(text.length, length)));
          });
      return;
    }
    var distance = new EditDistance(text, node.prefixLength(), node.transpositions());
    float[] nearness = {0};
    field
        .letters()
        .find(
            field,
            text,
            node.maxEdits(),
            (codePoints, length) -> {
              scratch.budget.spend(1);
              int edits = distance.to(codePoints, length);
              nearness[0] = Node.Fuzzy.nearness(edits, Math.min(text.length, length));
              return edits <= node.maxEdits();
            },
            number -> visitor.visit(number, nearness[0]),
            scratch.presences);
    scratch.budget.spend(field.size() / 256);
  }

  /** The slots with a term that starts with something near a text. */
  static Clause starting(Node.NearPrefix node, Segment in, Scratch scratch) {
    TermField field = in.terms(node.field());
    if (field == null) {
      return Clause.NONE;
    }
    return new Expansion(
        field,
        each ->
            walk(
                EditWalk.of(node),
                field,
                scratch,
                (from, to, _) -> {
                  for (int rank = from; rank < to; rank++) {
                    each.accept(field.numberAt(rank));
                  }
                }),
        scratch);
  }

  private static void walk(EditWalk walk, TermField field, Scratch scratch, EditWalk.Found found) {
    var buffer = new BytesRefBuilder();
    walk.find(
        field.size(),
        rank -> {
          scratch.budget.spend(1);
          return field.termAt(rank, buffer);
        },
        found);
  }
}
