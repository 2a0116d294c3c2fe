package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Write.Kind;
import java.math.BigInteger;
import java.util.List;

/**
 * The writes that follow a corpus's load, numbered from 1: 30% new listings, 40% edits and 30%
 * deletes, so the index keeps its size. A fifth of the edits go to 100 listings.
 *
 * <p>Deletes take the first {@code size} listings in a scattered order, then the next {@code size},
 * and so on. Edits go to listings that this order has not reached.
 */
public final class Writes {
  /** After any multiple of this many writes, the index is as large as when it was loaded. */
  public static final int ROUND_SIZE = 10;

  private static final List<Kind> ROUND =
      List.of(
          Kind.ADD,
          Kind.EDIT,
          Kind.DELETE,
          Kind.ADD,
          Kind.EDIT,
          Kind.DELETE,
          Kind.ADD,
          Kind.EDIT,
          Kind.DELETE,
          Kind.EDIT);
  private static final int EACH_PER_ROUND = 3;
  private static final Zipf OFTEN_EDITED = new Zipf(100, 1.0);

  private final Corpus corpus;
  private final long stride;

  public Writes(Corpus corpus) {
    this.corpus = corpus;
    long near = Math.min(Integer.MAX_VALUE, (long) (corpus.size() * 0.618) + 1);
    while (!BigInteger.valueOf(near)
        .gcd(BigInteger.valueOf(corpus.size()))
        .equals(BigInteger.ONE)) {
      near++;
    }
    stride = near;
  }

  public Write write(long revision) {
    int inRound = (int) ((revision - 1) % ROUND_SIZE);
    long earlier = (revision - 1) / ROUND_SIZE * EACH_PER_ROUND + inRound / EACH_PER_ROUND;
    Kind kind = ROUND.get(inRound);
    long number =
        switch (kind) {
          case ADD -> corpus.size() + earlier;
          case DELETE -> deletedAt(earlier);
          case EDIT -> deletedAt(laterTurn(earlier, revision));
        };
    return new Write(kind, number, revision);
  }

  /** About how many listings the writes up to this one have added. */
  static long addedBy(long revision) {
    return revision * EACH_PER_ROUND / ROUND_SIZE;
  }

  private long laterTurn(long turn, long revision) {
    var dice = new Dice(corpus.seed(), Dice.Purpose.WRITE, revision);
    long left = corpus.size() - turn % corpus.size();
    long fromLast = dice.percent(20) ? OFTEN_EDITED.draw(dice) % left : dice.belowLong(left);
    return turn + left - 1 - fromLast;
  }

  private long deletedAt(long turn) {
    long inPass = turn % corpus.size();
    return turn - inPass + inPass * stride % corpus.size();
  }
}
