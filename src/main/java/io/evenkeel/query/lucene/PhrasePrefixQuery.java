package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.ExactPhraseMatcher;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseMatcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PhraseWeight;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SloppyPhraseMatcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A phrase whose last word stands for every term that starts with it. It matches and scores as a
 * {@link MultiPhraseQuery} of those terms would.
 */
final class PhrasePrefixQuery extends Query {
  /** A Lucene union visits all its members at every match, so many terms go in a tree of them. */
  private static final int UNION_SIZE = 16;

  private final Node.Phrase phrase;

  PhrasePrefixQuery(Node.Phrase phrase) {
    this.phrase = phrase;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    return new PhraseWeight(this, phrase.field(), searcher, mode) {
      @Override
      protected Similarity.SimScorer getStats(IndexSearcher scoring) {
        // WeightedQuery's similarity reads no statistics.
        var field = new CollectionStatistics(phrase.field(), 1, 1, 1, 1);
        return scoring
            .getSimilarity()
            .scorer(boost, field, new TermStatistics(new BytesRef(), 1, 1));
      }

      @Override
      protected @Nullable PhraseMatcher getPhraseMatcher(
          LeafReaderContext leaf, Similarity.SimScorer scorer, boolean offsets) throws IOException {
        var slots = slots(Terms.getTerms(leaf.reader(), phrase.field()).iterator());
        if (slots.length == 0) {
          return null;
        }
        float matchCost = 1000;
        return phrase.slop() == 0
            ? new ExactPhraseMatcher(slots, mode, scorer, matchCost)
            : new SloppyPhraseMatcher(slots, phrase.slop(), mode, scorer, matchCost, false);
      }
    };
  }

  /** The postings for each position, or none if the segment lacks the words of any. */
  private PhraseQuery.PostingsAndFreq[] slots(TermsEnum dictionary) throws IOException {
    int[] positions =
        phrase.words().stream().mapToInt(Node.Phrase.Word::position).distinct().toArray();
    var slots = new PhraseQuery.PostingsAndFreq[positions.length];
    for (int i = 0; i < slots.length; i++) {
      Map<Term, PostingsEnum> found = new TreeMap<>();
      for (Node.Phrase.Word word : phrase.words()) {
        if (word.position() == positions[i]) {
          find(dictionary, new BytesRef(word.text()), i == slots.length - 1, found);
        }
      }
      if (found.isEmpty()) {
        return new PhraseQuery.PostingsAndFreq[0];
      }
      PostingsEnum union = union(List.copyOf(found.values()));
      slots[i] =
          new PhraseQuery.PostingsAndFreq(
              union, new SlowImpactsEnum(union), positions[i], List.copyOf(found.keySet()));
    }
    return slots;
  }

  private void find(
      TermsEnum dictionary, BytesRef word, boolean prefix, Map<Term, PostingsEnum> found)
      throws IOException {
    BytesRef term =
        dictionary.seekCeil(word) == TermsEnum.SeekStatus.END ? null : dictionary.term();
    while (term != null && (prefix ? StringHelper.startsWith(term, word) : term.equals(word))) {
      found.put(new Term(phrase.field(), term), dictionary.postings(null, PostingsEnum.POSITIONS));
      term = dictionary.next();
    }
  }

  private static PostingsEnum union(List<PostingsEnum> members) {
    if (members.size() == 1) {
      return members.getFirst();
    }
    List<PostingsEnum> unions = new ArrayList<>();
    for (int start = 0; start < members.size(); start += UNION_SIZE) {
      unions.add(
          new MultiPhraseQuery.UnionPostingsEnum(
              members.subList(start, Math.min(members.size(), start + UNION_SIZE))));
    }
    return union(unions);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return phrase + "*";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PhrasePrefixQuery that && phrase.equals(that.phrase);
  }

  @Override
  public int hashCode() {
    return phrase.hashCode();
  }
}
