package io.evenkeel.query.lucene;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.schema.PositionsOnly;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The positions of many terms in some of a segment's documents, as if they were one term. The terms
 * are read one after another, for a window of documents at a time. Lucene's union would keep an
 * enum of several kilobytes open for each.
 */
final class Completions extends PositionsOnly {
  /**
   * Each window looks every term up again, so it is as large as about this many positions allow.
   */
  private static final int WINDOW_POSITIONS = 64 << 10;

  /** A window has this many documents, unless they have more than the most positions. */
  private static final int LEAST_WINDOW = 2048;

  private static final int MOST_POSITIONS = 4 * WINDOW_POSITIONS;

  private final TermsEnum dictionary;
  private final BytesRefArray terms;
  private final BytesRefBuilder spelling = new BytesRefBuilder();
  private final QueryMemory memory;
  private final FixedBitSet wanted;

  /** By term, a document before which it has none left. */
  private final int[] nextDocs;

  private final IntArrayList window = new IntArrayList();

  /**
   * By place in the window, the index of the last link, or 0. A link is a position and the link
   * before.
   */
  private final int[] lastLinks;

  /** For each 64 documents, how many wanted ones come before them. */
  private final int[] wantedBefore;

  private final IntArrayList links = new IntArrayList();
  private final IntArrayList positions = new IntArrayList();
  private @Nullable PostingsEnum reused;
  private int windowLimit;
  private int heldPositions;
  private int place;
  private int doc = -1;
  private int nextPosition;

  /** It takes the dictionary over. The terms have that many positions in all of the segment. */
  Completions(
      TermsEnum dictionary,
      BytesRefArray terms,
      long allPositions,
      FixedBitSet wanted,
      QueryMemory memory) {
    this.memory = memory;
    this.dictionary = dictionary;
    this.terms = terms;
    this.wanted = wanted;
    nextDocs = new int[terms.size()];
    long[] words = wanted.getBits();
    wantedBefore = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      wantedBefore[word + 1] = wantedBefore[word] + Long.bitCount(words[word]);
    }
    long fitting = (long) WINDOW_POSITIONS * wanted.length() / allPositions;
    windowLimit = Math.clamp(fitting, LEAST_WINDOW, WINDOW_POSITIONS / 2);
    lastLinks = new int[Math.min(windowLimit, wantedBefore[words.length])];
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int nextDoc() throws IOException {
    return advance(doc + 1);
  }

  @Override
  public int advance(int target) throws IOException {
    positions.elementsCount = 0;
    nextPosition = 0;
    do {
      for (; place < window.size(); place++) {
        if (window.get(place) >= target && lastLinks[place] != 0) {
          doc = window.get(place);
          return doc;
        }
      }
    } while (readWindow(window.isEmpty() ? target : Math.max(target, lastInWindow() + 1)));
    doc = NO_MORE_DOCS;
    return doc;
  }

  private int lastInWindow() {
    return window.get(window.size() - 1);
  }

  /** Reads the next wanted documents from that one on, and tells whether there were any. */
  private boolean readWindow(int from) throws IOException {
    window.elementsCount = 0;
    for (int at = nextWanted(from);
        at != NO_MORE_DOCS && window.size() < windowLimit;
        at = nextWanted(at + 1)) {
      window.add(at);
    }
    place = 0;
    Arrays.fill(lastLinks, 0);
    links.elementsCount = 0;
    links.add(0, 0);
    for (int i = 0; i < nextDocs.length && !window.isEmpty(); i++) {
      if (nextDocs[i] <= lastInWindow() && dictionary.seekExact(terms.get(spelling, i))) {
        reused = dictionary.postings(reused, PostingsEnum.POSITIONS);
        nextDocs[i] = read(reused);
        if (links.size() / 2 > heldPositions) {
          memory.holdPositions(links.size() / 2 - heldPositions);
          heldPositions = links.size() / 2;
        }
        if (isOverfull()) {
          windowLimit = windowLimit > LEAST_WINDOW ? LEAST_WINDOW : Math.ceilDiv(window.size(), 4);
          Arrays.fill(nextDocs, 0);
          return readWindow(from);
        }
      }
    }
    return !window.isEmpty();
  }

  private int nextWanted(int from) {
    return from < wanted.length() ? wanted.nextSetBit(from) : NO_MORE_DOCS;
  }

  /** Whether these documents have far more positions than the segment's usual ones. */
  private boolean isOverfull() {
    int most = windowLimit > LEAST_WINDOW ? 2 * WINDOW_POSITIONS : MOST_POSITIONS;
    return window.size() > 1 && links.size() / 2 > most;
  }

  /** Links a term's positions in the window, and returns its first document beyond. */
  private int read(PostingsEnum term) throws IOException {
    int last = lastInWindow();
    int first = rank(window.get(0));
    int at = term.advance(window.get(0));
    while (at <= last && !isOverfull()) {
      int found = rank(at) - first;
      if (window.buffer[found] == at) {
        for (int left = term.freq(); left > 0; left--) {
          links.add(term.nextPosition(), lastLinks[found]);
          lastLinks[found] = links.size() - 2;
        }
        at = term.nextDoc();
      } else {
        at = term.advance(window.buffer[found]);
      }
    }
    return at;
  }

  /** How many wanted documents come before that one. */
  private int rank(int document) {
    long earlier = wanted.getBits()[document >>> 6] & ((1L << document) - 1);
    return wantedBefore[document >>> 6] + Long.bitCount(earlier);
  }

  @Override
  public long cost() {
    return wantedBefore[wantedBefore.length - 1];
  }

  @Override
  public int freq() {
    return positions().size();
  }

  @Override
  public int nextPosition() {
    return positions().get(nextPosition++);
  }

  private IntArrayList positions() {
    if (positions.isEmpty()) {
      for (int link = lastLinks[place]; link != 0; link = links.get(link + 1)) {
        positions.add(links.get(link));
      }
      Arrays.sort(positions.buffer, 0, positions.size());
    }
    return positions;
  }
}
