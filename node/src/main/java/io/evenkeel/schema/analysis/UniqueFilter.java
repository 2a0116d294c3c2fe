package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** Drops a term that has already come, in the text or at its position, and leaves no gap for it. */
final class UniqueFilter extends TokenFilter {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final boolean byPosition;
  private Set<String> seen = new HashSet<>();

  UniqueFilter(TokenStream in, boolean byPosition) {
    super(in);
    this.byPosition = byPosition;
  }

  @Override
  public boolean incrementToken() throws IOException {
    while (input.incrementToken()) {
      if (byPosition && increment.getPositionIncrement() > 0) {
        seen = new HashSet<>();
      }
      if (seen.add(term.toString())) {
        Budget.current().make(byPosition ? 0 : Analyzers.WORD_BYTES + term.length());
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    seen = new HashSet<>();
    super.close();
  }
}
