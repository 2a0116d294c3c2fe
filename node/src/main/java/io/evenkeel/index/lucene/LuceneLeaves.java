package io.evenkeel.index.lucene;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.lucene.LuceneQueries;
import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.function.IntConsumer;
import org.apache.lucene.index.OrdTermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** Runs one search's queries on terms that the kernel has no clause for. */
public final class LuceneLeaves {

  /** A query may hold an automaton, which is dear to build, so all segments share it. */
  private final IdentityHashMap<Node, Query> matching = new IdentityHashMap<>();

  /** Passes on the number of each term that fits a pattern, a range or a list. */
  public void expand(
      Node leaf, TermField field, Postings.Buffer buffer, Meter meter, IntConsumer numbers) {
    var query = (MultiTermQuery) matching.computeIfAbsent(leaf, LuceneQueries::matching);
    meter.takeBytes(query instanceof Accountable automaton ? automaton.ramBytesUsed() : 0);
    if (leaf instanceof Node.Wildcard wildcard
        && wildcard.pattern().startsWith("*")
        && query instanceof AutomatonQuery pattern
        && pattern.getCompiled().runAutomaton != null) {
      // No term can be skipped, so their order is of no use.
      ByteRunAutomaton automaton = pattern.getCompiled().runAutomaton;
      BytesRef suffix = pattern.getCompiled().commonSuffixRef;
      field.findAll(
          term -> {
            meter.spend(1);
            return (suffix == null || StringHelper.endsWith(term, suffix))
                && automaton.run(term.bytes, term.offset, term.length);
          },
          numbers);
      return;
    }

    try {
      TermsEnum terms = query.getTermsEnum(new FieldTerms(field, buffer, meter));
      while (terms.next() != null) {
        numbers.accept((int) ((OrdTermState) terms.termState()).ord);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null if nothing matches. Its documents are the segment's slots, dead ones included. */
  public @Nullable Scorer scorer(
      Node leaf, Segment segment, boolean scored, Postings.Buffer buffer, Meter meter) {
    var searcher = new IndexSearcher(new SegmentReader(segment, buffer, meter));
    searcher.setQueryCache(null);
    Query query =
        scored ? LuceneQueries.of(leaf) : matching.computeIfAbsent(leaf, LuceneQueries::matching);
    ScoreMode mode = scored ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
    try {
      return searcher
          .createWeight(searcher.rewrite(query), mode, 1)
          .scorer(searcher.getLeafContexts().getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
