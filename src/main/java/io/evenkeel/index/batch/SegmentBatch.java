package io.evenkeel.index.batch;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Documents on their way to becoming one segment. Their text goes to token logs. The rest goes to a
 * Lucene index on the heap, with a blank for each text, which so numbers and deletes the documents.
 */
final class SegmentBatch implements Closeable {
  private final Analyzer analyzer;
  private final IndexWriter rest;
  private final Map<String, TokenLog> texts = new HashMap<>();
  private long textBytes;
  private long nanosSpent;
  private @Nullable TokenStream lastStream;

  SegmentBatch(Analyzer analyzer) throws IOException {
    this.analyzer = analyzer;
    var oneSegment =
        new IndexWriterConfig(analyzer)
            .setRAMBufferSizeMB(1024)
            .setUseCompoundFile(false)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(NoMergeScheduler.INSTANCE)
            .setCommitOnClose(false);
    rest = new IndexWriter(new ByteBuffersDirectory(), oneSegment);
  }

  /** Adds a document. If this throws, remove its key. */
  void add(List<IndexableField> fields) throws IOException {
    long startNanos = System.nanoTime();
    List<IndexableField> blanked = new ArrayList<>(fields);
    blanked.replaceAll(f -> isText(f) ? new TextField(f.name(), "", Field.Store.NO) : f);
    rest.addDocument(blanked);
    int doc = rest.getDocStats().maxDoc - 1;
    for (IndexableField field : fields) {
      if (isText(field)) {
        TokenLog log = texts.computeIfAbsent(field.name(), _ -> new TokenLog());
        long before = log.bytes();
        try (TokenStream stream = field.tokenStream(analyzer, lastStream)) {
          lastStream = stream;
          log.add(doc, stream, analyzer.getPositionIncrementGap(field.name()));
        }
        textBytes += log.bytes() - before;
      }
    }
    nanosSpent += System.nanoTime() - startNanos;
  }

  private static boolean isText(IndexableField field) {
    return TextField.TYPE_NOT_STORED.equals(field.fieldType());
  }

  void remove(Term key) throws IOException {
    rest.deleteDocuments(key);
  }

  /** How long adding its documents has taken. */
  long nanosSpent() {
    return nanosSpent;
  }

  /** About the memory that it will take while it is written. */
  long bytes() {
    return textBytes + rest.ramBytesUsed();
  }

  /** Adds the documents to an index. Its earlier deletes do not apply to them. */
  void addTo(IndexWriter index) throws IOException {
    try (DirectoryReader reader = DirectoryReader.open(rest)) {
      if (reader.leaves().size() > 1) {
        throw new IllegalStateException("the batch was split, so its numbers are off");
      }
      for (LeafReaderContext leaf : reader.leaves()) {
        index.addIndexes(SlowCodecReaderWrapper.wrap(new WithTexts(leaf.reader())));
      }
    }
  }

  @Override
  public void close() throws IOException {
    rest.rollback();
  }

  private final class WithTexts extends FilterLeafReader {
    private final Map<String, Terms> inverted = new HashMap<>();

    WithTexts(LeafReader blanked) {
      super(blanked);
      texts.forEach((field, log) -> inverted.put(field, log.invert()));
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
      return inverted.containsKey(field) ? inverted.get(field) : in.terms(field);
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String field) throws IOException {
      TokenLog log = texts.get(field);
      NumericDocValues blanks = in.getNormValues(field);
      if (log == null || blanks == null) {
        return blanks;
      }
      return new FilterNumericDocValues(blanks) {
        @Override
        public long longValue() {
          return log.norm(docID());
        }
      };
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
      return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
      return null;
    }
  }
}
