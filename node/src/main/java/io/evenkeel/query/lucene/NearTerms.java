package io.evenkeel.query.lucene;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.query.plan.Node;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/** The terms within a few edits of a text. Building their automaton is most of a fuzzy search. */
public record NearTerms(String text, int maxEdits, int prefixLength, boolean transpositions) {
  /** A text is usually looked for in several fields, and by many users. */
  private static final LoadingCache<NearTerms, CompiledAutomaton> AUTOMATA =
      Caffeine.newBuilder()
          .maximumWeight(16 << 20)
          .<NearTerms, CompiledAutomaton>weigher((_, automaton) -> (int) automaton.ramBytesUsed())
          .executor(Runnable::run)
          .build(
              near ->
                  FuzzyQuery.getFuzzyAutomaton(
                      near.text, near.maxEdits, near.prefixLength, near.transpositions));

  public static NearTerms of(Node.Fuzzy node) {
    return new NearTerms(node.text(), node.maxEdits(), node.prefixLength(), node.transpositions());
  }

  public CompiledAutomaton automaton() {
    return AUTOMATA.get(this);
  }

  /** See {@link Node.Fuzzy#nearness}. */
  public float nearness(BytesRef term) {
    if (term.equals(new BytesRef(text))) {
      return 1;
    }
    ByteRunAutomaton oneEdit =
        new NearTerms(text, 1, prefixLength, transpositions).automaton().runAutomaton;
    int edits = oneEdit.run(term.bytes, term.offset, term.length) ? 1 : 2;
    int shorter = Math.min(UnicodeUtil.codePointCount(term), text.codePointCount(0, text.length()));
    return Node.Fuzzy.nearness(edits, shorter);
  }
}
