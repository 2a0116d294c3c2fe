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
  private final Runs runs = new Runs();
  private int[] termOfToken = new int[0];
  private int[] lengths = new int[0];
  private int size;
  private int lastDoc = -1;
  private int position;

  /** Its memory while it is being inverted. */
  long bytes() {
    return 2L * Integer.BYTES * size + runs.bytes() + terms.bytes();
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
    runs.add(lastDoc, position);
    if (terms.enqueue(term)) {
      drain();
    }
  }

  private void drain() {
    if (size + TermNumbers.QUEUE > termOfToken.length) {
      termOfToken = ArrayUtil.growExact(termOfToken, 2 * termOfToken.length + TermNumbers.QUEUE);
    }
    size = terms.drain(termOfToken, size);
  }

  /** The norm of a document that has the field. */
  byte norm(int doc) {
    return doc < lengths.length ? SmallFloat.intToByte4(lengths[doc]) : 0;
  }

  /** Lays the terms' places out in the terms' order, in which they will be read. */
  Terms invert() {
    drain();
    int[] sorted = terms.sorted();
    int[] next = new int[sorted.length];
    for (int token = 0; token < size; token++) {
      next[termOfToken[token]]++;
    }
    int[] starts = new int[sorted.length + 1];
    for (int rank = 0; rank < sorted.length; rank++) {
      starts[rank + 1] = starts[rank] + next[sorted[rank]];
      next[sorted[rank]] = starts[rank];
    }
    int[] places = new int[size];
    for (int run = 0, token = 0; token < size; run++) {
      for (int place = Runs.firstPlace(run), end = token + runs.length(run); token < end; ) {
        places[next[termOfToken[token++]]++] = place++;
      }
    }
    return new InvertedTerms(terms, sorted, starts, places, runs);
  }
}
