package io.evenkeel.index.match;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;

/** The slots that have no keyword below a given one. It reads each candidate's own keywords. */
final class SmallestClause extends Filter {
  private final TermField field;
  private final BytesRef least;
  private final TokenBuffer tokens = new TokenBuffer();
  private final BytesRefBuilder buffer = new BytesRefBuilder();

  SmallestClause(TermField field, String least, Scratch scratch) {
    super(scratch);
    this.field = field;
    this.least = new BytesRef(least);
  }

  @Override
  protected int keep(int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (!hasSmaller(slots[i])) {
        slots[kept++] = slots[i];
      }
    }
    return kept;
  }

  private boolean hasSmaller(int slot) {
    IntsRef keywords = field.tokens(slot, tokens);
    for (int at = keywords.offset; at < keywords.offset + keywords.length; at++) {
      if (field.term(keywords.ints[at], buffer).compareTo(least) < 0) {
        return true;
      }
    }
    return false;
  }
}
