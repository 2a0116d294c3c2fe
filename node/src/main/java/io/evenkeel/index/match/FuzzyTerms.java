package io.evenkeel.index.match;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.query.plan.Node;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a field's terms that are within a few edits of a text, and weighs each by its nearness. */
final class FuzzyTerms implements TermLetters.Visitor {
  /** Lucene rounds the sum of more terms than this in parts. */
  private static final int MOST_TERMS = 16_384;

  /** Each of so many is looked up for each slot that is scored. More are read term by term. */
  private static final int FEW_TERMS = Node.Words.MOST;

  private final Node.Fuzzy node;
  private final int length;
  private final EditDistance distance;
  private final Scratch scratch;
  private final FloatArrayList weights = new FloatArrayList();

  private FuzzyTerms(Node.Fuzzy node, int[] text, Scratch scratch) {
    this.node = node;
    this.scratch = scratch;
    length = text.length;
    distance = new EditDistance(text, node.prefixLength(), node.transpositions());
  }

  /**
   * Null if the text, the field or the terms found are too large, or the field's letters are not
   * ready, and Lucene must run it.
   */
  static @Nullable Clause of(
      Node.Fuzzy node, TermField field, Segment in, boolean scored, Scratch scratch) {
    int[] text = node.text().codePoints().toArray();
    if (text.length > EditDistance.LONGEST
        || field.size() > TermLetters.MOST_TERMS
        || !field.letters().prepare(field, in)) {
      return null;
    }
    var near = new FuzzyTerms(node, text, scratch);
    var numbers = new IntArrayList();
    field.letters().find(field, text, node.maxEdits(), near, numbers::add, scratch.presences);
    scratch.budget.spend(field.size() / 256);
    if (numbers.isEmpty()) {
      return Clause.NONE;
    } else if (numbers.size() > MOST_TERMS || !scratch.mayHoldTerms(numbers.size())) {
      return null;
    }
    var terms = new Postings[numbers.size()];
    Arrays.setAll(terms, i -> field.postings(numbers.get(i), scratch.buffer));
    Clause any = AnyTerm.of(terms, field.slots(), scratch);
    float[] weights = near.weights.buffer;
    if (!scored) {
      return any;
    }
    return terms.length <= FEW_TERMS
        ? new TermScores(
            any, terms, weights, terms.length == 1, field, node.averageLength(), scratch)
        : new ManyTermScores(any, terms, weights, node.averageLength(), scratch);
  }

  @Override
  public boolean wants(int[] codePoints, int itsLength) {
    scratch.budget.spend(1);
    int edits = distance.to(codePoints, itsLength);
    if (edits > node.maxEdits()) {
      return false;
    }
    weights.add(node.weight() * Node.Fuzzy.similarity(edits, Math.min(length, itsLength)));
    return true;
  }
}
