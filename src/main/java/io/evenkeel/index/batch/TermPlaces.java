package io.evenkeel.index.batch;

import io.evenkeel.schema.PositionsOnly;
import java.io.IOException;

/** One term's run of an inverted token log, read as Lucene's postings. */
final class TermPlaces extends PositionsOnly {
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
}
