package io.evenkeel.index.batch;

import org.apache.lucene.util.ArrayUtil;

/**
 * The documents and positions of a log's tokens, as runs of consecutive positions. A <em>place</em>
 * names a token by its run and its offset in that, and so takes half the room of the pair.
 */
final class Runs {
  private static final int OFFSET_BITS = 7;
  private static final int LONGEST = 1 << OFFSET_BITS;

  private int[] docs = new int[0];
  private int[] firstPositions = new int[0];
  private int[] lengths = new int[0];
  private int last = -1;

  static int firstPlace(int run) {
    return run << OFFSET_BITS;
  }

  void add(int doc, int position) {
    if (last < 0
        || docs[last] != doc
        || lengths[last] == LONGEST
        || firstPositions[last] + lengths[last] != position) {
      start(doc, position);
    }
    lengths[last]++;
  }

  private void start(int doc, int position) {
    last++;
    docs = ArrayUtil.grow(docs, last + 1);
    firstPositions = ArrayUtil.grow(firstPositions, last + 1);
    lengths = ArrayUtil.grow(lengths, last + 1);
    docs[last] = doc;
    firstPositions[last] = position;
  }

  int length(int run) {
    return lengths[run];
  }

  int docAt(int place) {
    return docs[place >>> OFFSET_BITS];
  }

  int positionAt(int place) {
    return firstPositions[place >>> OFFSET_BITS] + (place & (LONGEST - 1));
  }

  long bytes() {
    return 3L * Integer.BYTES * docs.length;
  }
}
