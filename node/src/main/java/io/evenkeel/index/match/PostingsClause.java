package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;

/** The slots of a term, or of anything else that has postings. */
final class PostingsClause extends Clause implements Occurrences {
  final Postings postings;

  PostingsClause(Postings postings, int slots) {
    super(postings.count() / (slots + 1f), 0);
    this.postings = postings;
  }

  @Override
  public void match(Slots in, Slots out) {
    postings.match(in, out);
  }

  @Override
  long bitmap() {
    return postings.bitmap();
  }

  @Override
  public void presences(int[] slots, int count, int[] out) {
    postings.presences(slots, count, out);
  }

  @Override
  public float peak() {
    return postings.peak();
  }
}
