package io.evenkeel.schema;

import io.evenkeel.schema.analysis.StandardTerms;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.BytesRef;

/** Feeds {@link StandardTerms} to an index writer, which needs only terms and their order. */
final class StandardStream extends TokenStream {
  private final BytesTermAttribute term = addAttribute(BytesTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private StandardTerms terms = new StandardTerms("");

  StandardStream over(String text) {
    terms = new StandardTerms(text);
    return this;
  }

  @Override
  public void reset() {
    increment.setPositionIncrement(1); // Ending the last text set it to 0.
  }

  @Override
  public boolean incrementToken() {
    BytesRef next = terms.next();
    term.setBytesRef(next);
    return next != null;
  }
}
