package io.evenkeel.query.lucene;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.schema.PositionsOnly;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.FixedBitSet;

/**
 * The positions of many terms in some of a segment's documents, as if they were one term. The terms
 * are read one after another. Lucene's union would keep an enum of several kilobytes open for each.
 */
final class Completions extends PositionsOnly {
  private final FixedBitSet wanted;

  /** By document, the index of its last link, or 0. A link is a position and the link before. */
  private final int[] lastLinks;

  private final IntArrayList links = IntArrayList.from(0, 0);
  private final IntArrayList positions = new IntArrayList();
  private int documents;
  private int doc = -1;
  private int nextPosition;

  Completions(FixedBitSet wanted) {
    this.wanted = wanted;
    this.lastLinks = new int[wanted.length()];
  }

  /** Adds a term. All must be added before any document is read. */
  void add(PostingsEnum term) throws IOException {
    for (int at = term.nextDoc(); at != NO_MORE_DOCS; at = term.nextDoc()) {
      if (wanted.get(at)) {
        documents += lastLinks[at] == 0 ? 1 : 0;
        for (int left = term.freq(); left > 0; left--) {
          links.add(term.nextPosition(), lastLinks[at]);
          lastLinks[at] = links.size() - 2;
        }
      }
    }
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int nextDoc() {
    return advance(doc + 1);
  }

  @Override
  public int advance(int target) {
    int found = target;
    while (found < lastLinks.length && lastLinks[found] == 0) {
      found++;
    }
    doc = found < lastLinks.length ? found : NO_MORE_DOCS;
    positions.elementsCount = 0;
    nextPosition = 0;
    return doc;
  }

  @Override
  public long cost() {
    return documents;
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
      for (int link = lastLinks[doc]; link != 0; link = links.get(link + 1)) {
        positions.add(links.get(link));
      }
      Arrays.sort(positions.buffer, 0, positions.size());
    }
    return positions;
  }
}
