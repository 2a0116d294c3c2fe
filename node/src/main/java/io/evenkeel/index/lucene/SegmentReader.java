package io.evenkeel.index.lucene;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.lucene.QueryMemory;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** A segment's terms, positions and norms as a Lucene reader, which has nothing else. */
final class SegmentReader extends LeafReader implements QueryMemory {
  private static final LeafMetaData META =
      new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);

  private final Segment segment;
  private final Meter meter;
  private final Postings.Buffer buffer;

  SegmentReader(Segment segment, Postings.Buffer buffer, Meter meter) {
    this.buffer = buffer;
    this.segment = segment;
    this.meter = meter;
  }

  @Override
  public @Nullable Terms terms(String name) {
    TermField field = segment.terms(name);
    return field == null || field.size() == 0 ? null : new FieldTerms(field, buffer, meter);
  }

  @Override
  public @Nullable NumericDocValues getNormValues(String name) {
    TermField field = segment.terms(name);
    return field == null || !field.isText() ? null : new Norms(field, segment.size());
  }

  @Override
  public void holdPositions(int more) {
    meter.holdPositions(more);
  }

  @Override
  public void holdBytes(long more) {
    meter.holdBytes(more);
  }

  /** Every slot has a norm, though scorers ask only for those that have a term. */
  private static final class Norms extends NumericDocValues {
    private final TermField field;
    private final int size;
    private int slot = -1;

    Norms(TermField field, int size) {
      this.field = field;
      this.size = size;
    }

    @Override
    public long longValue() {
      return field.norm(slot);
    }

    @Override
    public boolean advanceExact(int target) {
      slot = target;
      return true;
    }

    @Override
    public int docID() {
      return slot;
    }

    @Override
    public int nextDoc() {
      return advance(slot + 1);
    }

    @Override
    public int advance(int target) {
      slot = target < size ? target : NO_MORE_DOCS;
      return slot;
    }

    @Override
    public long cost() {
      return size;
    }
  }

  @Override
  public int numDocs() {
    return segment.size();
  }

  @Override
  public int maxDoc() {
    return segment.size();
  }

  @Override
  public @Nullable Bits getLiveDocs() {
    return null;
  }

  @Override
  public FieldInfos getFieldInfos() {
    return FieldInfos.EMPTY;
  }

  @Override
  public LeafMetaData getMetaData() {
    return META;
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  @Override
  public void checkIntegrity() {}

  @Override
  protected void doClose() {}

  @Override
  public NumericDocValues getNumericDocValues(String field) {
    throw lacking();
  }

  @Override
  public BinaryDocValues getBinaryDocValues(String field) {
    throw lacking();
  }

  @Override
  public SortedDocValues getSortedDocValues(String field) {
    throw lacking();
  }

  @Override
  public SortedNumericDocValues getSortedNumericDocValues(String field) {
    throw lacking();
  }

  @Override
  public SortedSetDocValues getSortedSetDocValues(String field) {
    throw lacking();
  }

  @Override
  public DocValuesSkipper getDocValuesSkipper(String field) {
    throw lacking();
  }

  @Override
  public FloatVectorValues getFloatVectorValues(String field) {
    throw lacking();
  }

  @Override
  public ByteVectorValues getByteVectorValues(String field) {
    throw lacking();
  }

  @Override
  public PointValues getPointValues(String field) {
    throw lacking();
  }

  @Override
  public void searchNearestVectors(
      String field, float[] target, KnnCollector out, AcceptDocs accepted) {
    throw lacking();
  }

  @Override
  public void searchNearestVectors(
      String field, byte[] target, KnnCollector out, AcceptDocs accepted) {
    throw lacking();
  }

  @Override
  public TermVectors termVectors() {
    throw lacking();
  }

  @Override
  public StoredFields storedFields() {
    throw lacking();
  }

  private static UnsupportedOperationException lacking() {
    return new UnsupportedOperationException("Lucene reads only a segment's terms");
  }
}
