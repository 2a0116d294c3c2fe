package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReader;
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
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A phrase whose last word stands for every term that starts with it. It matches and scores as a
 * {@link MultiPhraseQuery} of those terms would.
 */
final class PhrasePrefixQuery extends Query {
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
        var slots = slots(leaf.reader());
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
  private PhraseQuery.PostingsAndFreq[] slots(LeafReader segment) throws IOException {
    Terms terms = Terms.getTerms(segment, phrase.field());
    int[] positions =
        phrase.words().stream().mapToInt(Node.Phrase.Word::position).distinct().toArray();
    if (positions.length == 1) {
      // Lucene's matchers need two slots, and a word always stands where it stands itself.
      positions = new int[] {positions[0], positions[0]};
    }
    int last = positions[positions.length - 1];
    var slots = new PhraseQuery.PostingsAndFreq[positions.length];
    var candidates = new FixedBitSet(segment.maxDoc());
    candidates.set(0, candidates.length());
    for (int i = 0; i < slots.length; i++) {
      PhraseQuery.PostingsAndFreq slot =
          positions[i] < last
              ? words(terms.iterator(), positions[i], candidates)
              : completions(terms.iterator(), last, candidates, QueryMemory.of(segment));
      if (slot == null) {
        return new PhraseQuery.PostingsAndFreq[0];
      }
      slots[i] = slot;
    }
    return slots;
  }

  /** Any of a position's words. Clears the candidates that have none. */
  private PhraseQuery.@Nullable PostingsAndFreq words(
      TermsEnum dictionary, int position, FixedBitSet candidates) throws IOException {
    var documents = new FixedBitSet(candidates.length());
    List<Term> found = new ArrayList<>();
    List<PostingsEnum> each = new ArrayList<>();
    for (BytesRef word : textsAt(position)) {
      if (dictionary.seekExact(word)) {
        documents.or(dictionary.postings(null, PostingsEnum.NONE));
        found.add(new Term(phrase.field(), word));
        each.add(dictionary.postings(null, PostingsEnum.POSITIONS));
      }
    }
    candidates.and(documents);
    if (candidates.scanIsEmpty()) {
      return null;
    }
    var any = each.size() == 1 ? each.getFirst() : new MultiPhraseQuery.UnionPostingsEnum(each);
    return slot(any, position, found);
  }

  /** Any term that starts with one of a position's words, in the candidates. */
  private PhraseQuery.@Nullable PostingsAndFreq completions(
      TermsEnum dictionary, int position, FixedBitSet candidates, QueryMemory memory)
      throws IOException {
    Set<BytesRef> words =
        phrase.words().stream().map(word -> new BytesRef(word.text())).collect(Collectors.toSet());
    var found = new BytesRefArray(Counter.newCounter());
    var latest = new BytesRefBuilder();
    // A matcher asks only whether a slot has several terms, and which of them other slots have.
    List<Term> named = new ArrayList<>();
    long positions = 0;
    for (BytesRef prefix : textsAt(position).stream().sorted().toList()) {
      if (found.size() > 0 && found.get(latest, found.size() - 1).compareTo(prefix) >= 0) {
        continue; // A shorter prefix has found its terms.
      }
      BytesRef term =
          dictionary.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : dictionary.term();
      for (; term != null && StringHelper.startsWith(term, prefix); term = dictionary.next()) {
        memory.holdBytes(term.length + 2L * Integer.BYTES);
        found.append(term);
        if (named.size() < 2 || words.contains(term)) {
          named.add(new Term(phrase.field(), term));
        }
        positions += dictionary.totalTermFreq();
      }
    }
    return named.isEmpty()
        ? null
        : slot(new Completions(dictionary, found, positions, candidates, memory), position, named);
  }

  private List<BytesRef> textsAt(int position) {
    return phrase.words().stream()
        .filter(word -> word.position() == position)
        .map(word -> new BytesRef(word.text()))
        .toList();
  }

  private static PhraseQuery.PostingsAndFreq slot(
      PostingsEnum postings, int position, Collection<Term> terms) {
    return new PhraseQuery.PostingsAndFreq(
        postings, new SlowImpactsEnum(postings), position, List.copyOf(terms));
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
