package io.evenkeel.index.batch;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One term's run of an inverted token log, read as Lucene's postings. */
final class TermPlaces extends PostingsEnum {
  private final int[] places;
  private final Runs runs;
  private int doc;
  private int frequency;
  private int next;
  private int endOfDoc;
  private int end;

  TermPlaces(int[] places, Runs runs) {
    this.runs = runs;
    this.places = places;
  }

  TermPlaces over(int from, int to) {
    doc = -1;
    endOfDoc = from;
    end = to;
    return this;
  }

  @Override
  public int nextDoc() {
    next = endOfDoc;
    doc = next == end ? NO_MORE_DOCS : runs.docAt(places[next]);
    while (endOfDoc < end && runs.docAt(places[endOfDoc]) == doc) {
      endOfDoc++;
    }
    frequency = endOfDoc - next;
    return doc;
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int freq() {
    return frequency;
  }

  @Override
  public int nextPosition() {
    return runs.positionAt(places[next++]);
  }

  @Override
  public int advance(int target) throws IOException {
    return slowAdvance(target);
  }

  @Override
  public long cost() {
    return (long) end - endOfDoc;
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
