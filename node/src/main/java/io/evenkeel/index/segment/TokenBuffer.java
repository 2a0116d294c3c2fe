package io.evenkeel.index.segment;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** Room for one listing's term numbers, reused from one listing to the next. */
public final class TokenBuffer {
  private static final int MOST_KEPT = 1 << 18;

  private final IntsRef view = new IntsRef();
  private int[] own = IntsRef.EMPTY_INTS;

  /** An array of at least that length, with anything in it. */
  public int[] room(int length) {
    own = ArrayUtil.growNoCopy(own, length);
    return own;
  }

  /** The last array, grown to at least that length. */
  public int[] grow(int length) {
    own = ArrayUtil.grow(own, length);
    return own;
  }

  /** Lets go of the last view's array, which may be a delta's, and of its own if that is long. */
  public void forget() {
    own = own.length > MOST_KEPT ? IntsRef.EMPTY_INTS : own;
    view(own, 0, 0);
  }

  public IntsRef view(int[] numbers, int from, int to) {
    view.ints = numbers;
    view.offset = from;
    view.length = to - from;
    return view;
  }
}
