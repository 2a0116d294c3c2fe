package io.evenkeel.index.batch;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Writes to an index directly while documents are few, and in batches while they are many. */
public final class BatchingWriter {
  /** A batch writes two segments, one of them on the heap, which fewer documents do not repay. */
  private static final int MANY = 400;

  private final IndexWriter index;
  private @Nullable SegmentBatch batch;
  private int sinceFlush;
  private int inLastFlush;

  public BatchingWriter(IndexWriter index) {
    this.index = index;
  }

  /** Adds a document in place of any with that key. If this throws, remove the key. */
  public void put(Term key, List<IndexableField> fields) throws IOException {
    if (Math.max(++sinceFlush / 4, inLastFlush) < MANY) {
      index.updateDocument(key, fields);
      return;
    }
    if (batch == null) {
      batch = new SegmentBatch(index.getAnalyzer());
    }
    index.deleteDocuments(key);
    batch.put(key, fields);
    if (batch.isFull()) {
      flush();
    }
  }

  public void remove(Term key) throws IOException {
    index.deleteDocuments(key);
    if (batch != null) {
      batch.remove(key);
    }
  }

  /** Hands the index every document so far. One that is not flushed is simply garbage. */
  public void flush() throws IOException {
    inLastFlush = sinceFlush;
    sinceFlush = 0;
    try (SegmentBatch full = batch) {
      batch = null;
      if (full != null) {
        full.addTo(index);
      }
    }
  }
}
