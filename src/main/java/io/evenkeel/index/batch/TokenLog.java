package io.evenkeel.index.batch;

import java.io.IOException;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

/** One text field's tokens, in the order of their documents. */
final class TokenLog {
  private final TermNumbers terms = new TermNumbers();
  private int[] termOfToken = new int[0];

  /** By token: its document in the high half, and its position in the low half. */
  private long[] places = new long[0];

  private int[] lengths = new int[0];
  private int size;
  private int lastDoc = -1;
  private int position;

  int size() {
    return size;
  }

  /** Adds one value, with positions and length as an {@code IndexWriter} would reckon them. */
  void add(int doc, TokenStream stream, int gapAfter) throws IOException {
    if (doc != lastDoc) {
      lastDoc = doc;
      position = -1;
      lengths = ArrayUtil.grow(lengths, doc + 1);
    }
    var term = stream.getAttribute(TermToBytesRefAttribute.class);
    var increment = stream.addAttribute(PositionIncrementAttribute.class);
    stream.reset();
    while (stream.incrementToken()) {
      position += increment.getPositionIncrement();
      lengths[doc] += Math.min(1, increment.getPositionIncrement());
      append(term.getBytesRef());
    }
    stream.end();
    position += increment.getPositionIncrement() + gapAfter;
  }

  private void append(BytesRef term) {
    if (position < 0 || term.length > IndexWriter.MAX_TERM_LENGTH) {
      throw new IllegalArgumentException("a token that Lucene would refuse");
    }
    if (size == places.length) {
      termOfToken = ArrayUtil.growExact(termOfToken, 2 * size + 64);
      places = ArrayUtil.growExact(places, termOfToken.length);
    }
    termOfToken[size] = terms.numberOf(term);
    places[size++] = (long) lastDoc << Integer.SIZE | position;
  }

  /** The norm of a document that has the field. */
  byte norm(int doc) {
    return doc < lengths.length ? SmallFloat.intToByte4(lengths[doc]) : 0;
  }

  Terms invert() {
    int[] starts = new int[terms.size() + 2];
    for (int token = 0; token < size; token++) {
      starts[termOfToken[token] + 2]++;
    }
    for (int term = 2; term < starts.length; term++) {
      starts[term] += starts[term - 1];
    }
    long[] byTerm = new long[size];
    for (int token = 0; token < size; token++) {
      byTerm[starts[termOfToken[token] + 1]++] = places[token];
    }
    return new InvertedTerms(terms, starts, byTerm);
  }
}
