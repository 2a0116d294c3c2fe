package io.evenkeel.index.batch;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.ThreadInterruptedException;
import org.jspecify.annotations.Nullable;

/**
 * Writes to an index directly while documents are few, and in batches while they are many. A full
 * batch is written on a thread of its own while the next one fills.
 */
public final class BatchingWriter {
  /** A batch writes two segments, one of them on the heap, which fewer documents do not repay. */
  private static final int MANY = 100;

  /**
   * Writing a batch takes about as long as filling it, and a search may have to wait for that. So a
   * slow or busy machine makes smaller ones.
   */
  private static final long LONGEST_FILLING_NANOS = Duration.ofMillis(1500).toNanos();

  private final IndexWriter index;
  private final long batchBytes;
  private @Nullable SegmentBatch batch;
  private int sinceFlush;
  private int inLastFlush;

  // Invariant: while a batch is being written, the index gets no other document. So the deletes
  // that may have missed that batch can be repeated after it, and remove nothing newer.
  private @Nullable FutureTask<?> writing;
  private final List<Term> removedWhileWriting = new ArrayList<>();

  /** Holds two batches at most, of about that many bytes each. */
  public BatchingWriter(IndexWriter index, long batchBytes) {
    this.index = index;
    this.batchBytes = batchBytes;
  }

  /** Adds a document after removing any with its key. If this throws, remove the key. */
  public void add(List<IndexableField> fields) throws IOException {
    if (Math.max(++sinceFlush / 4, inLastFlush) < MANY) {
      index.addDocument(fields);
      return;
    }
    SegmentBatch filling = batch == null ? new SegmentBatch(index.getAnalyzer()) : batch;
    batch = filling;
    filling.add(fields);
    if (filling.bytes() >= batchBytes || filling.nanosSpent() >= LONGEST_FILLING_NANOS) {
      finishWriting();
      batch = null;
      startWriting(filling);
    }
  }

  private void startWriting(SegmentBatch full) {
    writing =
        new FutureTask<>(
            () -> {
              write(full);
              return true;
            });
    Thread.ofPlatform().name("index-batch").daemon().start(writing);
  }

  public void remove(Term key) throws IOException {
    index.deleteDocuments(key);
    if (writing != null) {
      removedWhileWriting.add(key);
    }
    if (batch != null) {
      batch.remove(key);
    }
  }

  /** Hands the index every document so far. One that is not flushed is simply garbage. */
  public void flush() throws IOException {
    finishWriting();
    inLastFlush = sinceFlush;
    sinceFlush = 0;
    SegmentBatch last = batch;
    batch = null;
    if (last != null) {
      write(last);
    }
  }

  /** Waits until no other thread of this writer uses the index. */
  public void finishWriting() throws IOException {
    if (writing == null) {
      return;
    }
    try {
      writing.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      // Never as it is: an IllegalArgumentException would be taken for the fault of one document.
      throw new IOException("a batch could not be written", e);
    } catch (InterruptedException e) {
      throw new ThreadInterruptedException(e);
    }
    writing = null;
    if (!removedWhileWriting.isEmpty()) {
      index.deleteDocuments(removedWhileWriting.toArray(Term[]::new));
      removedWhileWriting.clear();
    }
  }

  private void write(SegmentBatch full) throws IOException {
    try (full) {
      full.addTo(index);
    }
  }
}
