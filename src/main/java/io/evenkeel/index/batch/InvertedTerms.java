package io.evenkeel.index.batch;

import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** An inverted token log. It does only what writing a segment needs: one pass, in order. */
final class InvertedTerms extends Terms {
  private final TermNumbers terms;
  private final int[] sorted;
  private final int[] starts;
  private final int[] places;
  private final Runs runs;

  /** Term {@code sorted[n]} has the places from {@code starts[n]} up to {@code starts[n + 1]}. */
  InvertedTerms(TermNumbers terms, int[] sorted, int[] starts, int[] places, Runs runs) {
    this.runs = runs;
    this.terms = terms;
    this.sorted = sorted;
    this.starts = starts;
    this.places = places;
  }

  @Override
  public TermsEnum iterator() {
    return new InOrder();
  }

  @Override
  public long size() {
    return sorted.length;
  }

  @Override
  public long getSumTotalTermFreq() {
    return places.length;
  }

  @Override
  public long getSumDocFreq() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getDocCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasFreqs() {
    return true;
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPositions() {
    return true;
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }

  private final class InOrder extends BaseTermsEnum {
    private final BytesRef term = new BytesRef();
    private final TermPlaces postings = new TermPlaces(places, runs);
    private int index = -1;

    @Override
    public @Nullable BytesRef next() {
      return ++index < sorted.length ? terms.get(sorted[index], term) : null;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public PostingsEnum postings(PostingsEnum reuse, int flags) {
      return postings.over(starts[index], starts[index + 1]);
    }

    @Override
    public long ord() {
      return index;
    }

    @Override
    public long totalTermFreq() {
      return (long) starts[index + 1] - starts[index];
    }

    @Override
    public int docFreq() {
      throw new UnsupportedOperationException();
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void seekExact(long ord) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      throw new UnsupportedOperationException();
    }
  }
}
