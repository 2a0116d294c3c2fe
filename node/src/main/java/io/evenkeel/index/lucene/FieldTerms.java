package io.evenkeel.index.lucene;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TermField;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.OrdTermState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** One field's terms, for Lucene. */
final class FieldTerms extends Terms {
  private final TermField field;
  private final Postings.Buffer buffer;
  private final Meter meter;

  FieldTerms(TermField field, Postings.Buffer buffer, Meter meter) {
    this.field = field;
    this.buffer = buffer;
    this.meter = meter;
  }

  @Override
  public TermsEnum iterator() {
    return new Cursor();
  }

  @Override
  public long size() {
    return field.size();
  }

  @Override
  public long getSumTotalTermFreq() {
    return field.totals().tokens();
  }

  @Override
  public long getSumDocFreq() {
    return field.totals().tokens(); // An overestimate, which Lucene uses only to guess costs.
  }

  @Override
  public int getDocCount() {
    return field.totals().listings();
  }

  @Override
  public boolean hasFreqs() {
    return field.isText();
  }

  @Override
  public boolean hasPositions() {
    return field.isText();
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }

  private final class Cursor extends BaseTermsEnum {
    /** The rank after an exact seek, which finds a term by its hash. */
    private static final int UNKNOWN = -2;

    private final BytesRefBuilder term = new BytesRefBuilder();
    private final BytesRefBuilder probe = new BytesRefBuilder();
    private int rank = -1;
    private int number;

    @Override
    public boolean seekExact(BytesRef text) {
      int found = field.find(text);
      if (found != TermField.NO_TERM) {
        moveTo(found, text);
      }
      return found != TermField.NO_TERM;
    }

    @Override
    public void seekExact(BytesRef text, TermState state) {
      moveTo((int) ((OrdTermState) state).ord, text);
    }

    private void moveTo(int found, BytesRef text) {
      number = found;
      rank = UNKNOWN;
      term.copyBytes(text);
    }

    @Override
    public TermState termState() {
      var state = new OrdTermState();
      state.ord = number;
      return state;
    }

    /** An automaton mostly seeks a little way on, so the search widens from where it is. */
    @Override
    public SeekStatus seekCeil(BytesRef text) {
      int low = rank >= 0 && rank < field.size() && term.get().compareTo(text) < 0 ? rank + 1 : 0;
      int high = low == 0 ? field.size() : low;
      for (int step = 1; high < field.size() && isBelow(high, text); step *= 2) {
        low = high + 1;
        high = Math.min(field.size(), high + step);
      }
      seekExact(field.ceiling(text, low, high, probe));
      return rank == field.size()
          ? SeekStatus.END
          : term.get().bytesEquals(text) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    private boolean isBelow(int at, BytesRef text) {
      return field.termAt(at, probe).compareTo(text) < 0;
    }

    @Override
    public void seekExact(long ord) {
      meter.spend(1);
      rank = (int) Math.min(ord, field.size());
      if (rank < field.size()) {
        number = field.numberAt(rank);
        field.termAt(rank, term);
      }
    }

    @Override
    public @Nullable BytesRef next() {
      seekExact(ord() + 1);
      return rank < field.size() ? term.get() : null;
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public long ord() {
      return rank == UNKNOWN ? field.ceiling(term.get(), probe) : rank;
    }

    @Override
    public int docFreq() {
      return Math.max(1, field.listings(number)); // A delta's paired terms may have none.
    }

    /** An underestimate, which Lucene uses only to guess costs. Weights come with the plan. */
    @Override
    public long totalTermFreq() {
      return docFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      meter.spend(1 + docFreq() / Long.SIZE);
      return reuse instanceof TermPostings known
          ? known.over(field, number, buffer)
          : new TermPostings(field, number, buffer, meter);
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings(null, flags));
    }
  }
}
