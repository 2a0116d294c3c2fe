package io.evenkeel.index;

import io.evenkeel.index.batch.BatchingWriter;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.store.Listing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Lucene index on disk. Any thread may commit; the rest is the indexer's. */
final class IndexFolder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexFolder.class);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long CACHE_BYTES = HEAP_BYTES * 9 / 100;
  private static final double BUFFER_MIB = 24;

  /** With 1 GB, a batch is about 10,000 listings of 400 words. */
  private static final long BATCH_BYTES = HEAP_BYTES / 22;

  /** What an index is for, which decides what it is worth spending on it. */
  enum Duty {
    SERVING(8, 33, 3),
    STANDBY(12, 50, 6);

    private final int segmentsPerTier;
    private final int deletedPercent;
    private final int tailPercent;

    Duty(int segmentsPerTier, int deletedPercent, int tailPercent) {
      this.segmentsPerTier = segmentsPerTier;
      this.deletedPercent = deletedPercent;
      this.tailPercent = tailPercent;
    }
  }

  private final Directory directory;
  private final IndexWriter writer;
  private final Merging merging;
  private final BatchingWriter documents;
  private final Kernel kernel;
  private Segments segments = Segments.none();
  private Reassignments reassignments = new Reassignments(segments);
  private long nextSerial;

  private IndexFolder(
      Path path, Directory directory, IndexWriter writer, Merging merging, Duty duty, Clock clock) {
    this.merging = merging;
    this.kernel = new Kernel(path, CACHE_BYTES, duty.tailPercent, clock);
    this.directory = directory;
    this.writer = writer;
    this.documents = new BatchingWriter(writer, BATCH_BYTES);
  }

  /** Opens what the folder holds if it is intact and of that index, and otherwise empties it. */
  static IndexFolder open(Path path, Duty duty, long indexId, Clock clock) throws IOException {
    var label = Map.of("format", "" + ListingFields.FORMAT, "index", "" + indexId);
    if (!holds(path, label)) {
      IOUtils.rm(path);
    }
    var directory = new StagingDirectory(path);
    var merging = new Merging(duty.segmentsPerTier, duty.deletedPercent);
    var config =
        new IndexWriterConfig(LuceneLayout.ANALYZER)
            .setRAMBufferSizeMB(BUFFER_MIB)
            .setCommitOnClose(false);
    var writer = new IndexWriter(directory, merging.applyTo(config));
    writer.setLiveCommitData(label.entrySet());
    var folder = new IndexFolder(path, directory, writer, merging, duty, clock);
    try {
      folder.nextSerial = lastSerial(folder.refresh().reader()) + 1;
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  private static long lastSerial(IndexReader reader) throws IOException {
    long last = 0;
    NumericDocValues serials = MultiDocValues.getNumericValues(reader, ListingFields.SERIAL);
    while (serials != null && serials.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      last = Math.max(last, serials.longValue());
    }
    return last;
  }

  private static boolean holds(Path path, Map<String, String> label) {
    try (Directory directory = FSDirectory.open(path)) {
      if (!DirectoryReader.indexExists(directory)) {
        return false;
      }
      deleteDamagedFiles(directory);
      if (!SegmentInfos.readLatestCommit(directory).getUserData().equals(label)) {
        return false;
      }
      DirectoryReader.open(directory).close();
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} is damaged and will be rebuilt from the record store: {}", path, e.toString());
      return false;
    }
  }

  /**
   * Lucene parses a file before it checks it, so a damaged length can exhaust the heap. Once the
   * file is gone, a commit that needs it fails to open. One that a crash cut short is in no commit.
   */
  private static void deleteDamagedFiles(Directory directory) throws IOException {
    for (String name : directory.listAll()) {
      if (!name.equals(IndexWriter.WRITE_LOCK_NAME) && !isIntact(directory, name)) {
        directory.deleteFile(name);
      }
    }
  }

  private static boolean isIntact(Directory directory, String name) throws IOException {
    try (IndexInput file = directory.openInput(name, IOContext.DEFAULT)) {
      CodecUtil.checksumEntireFile(file);
      return true;
    } catch (CorruptIndexException e) {
      LOG.warn("{} is damaged or was cut short: {}", name, e.getMessage());
      return false;
    }
  }

  /** Reads every byte, and throws if a checksum is wrong. */
  static void verify(IndexReader reader) throws IOException {
    for (LeafReaderContext leaf : reader.leaves()) {
      leaf.reader().checkIntegrity();
    }
  }

  /** Adds a listing of which no document is here. {@link #remove} looks in every segment. */
  void add(String id, List<IndexableField> fields) throws IOException {
    reassignments.rewritten(id);
    fields.add(new NumericDocValuesField(ListingFields.SERIAL, nextSerial++));
    documents.add(fields);
  }

  void remove(String id) throws IOException {
    reassignments.rewritten(id);
    documents.remove(ListingFields.idTerm(id));
  }

  /** Gives the listing's document its new owner. If this returns false, it must be written anew. */
  boolean reassign(int group, Listing listing) throws IOException {
    return reassignments.add(group, listing);
  }

  /** Whether to leave the segments of full batches, each over half of this limit, unmerged. */
  void postponeLargeMerges(boolean postpone) {
    if (postpone) {
      merging.limitTo(BATCH_BYTES * 4 / 9);
    } else {
      merging.liftLimit();
    }
  }

  /** Removes the listings of such roles, among the roles that the last refresh saw. */
  boolean removeRoles(Predicate<Role> unwanted) throws IOException {
    List<String> ids = reassignments.idsWith(unwanted);
    for (String id : ids) {
      remove(id);
    }
    return !ids.isEmpty();
  }

  /**
   * All that has been written. It stays open until the next refresh, unless a reference is added.
   */
  Segments refresh() throws IOException {
    documents.flush();
    Segments old = reassignments.applied();
    DirectoryReader newer =
        old.reader() instanceof DirectoryReader reader
            ? DirectoryReader.openIfChanged(reader, writer)
            : DirectoryReader.open(writer);
    if (newer != null) {
      try {
        segments = old.next(newer, kernel);
      } catch (IOException | RuntimeException e) {
        IOUtils.closeWhileHandlingException(newer);
        throw e;
      }
      old.reader().decRef();
    } else if (kernel.wantsRenumbering() || !reassignments.isEmpty()) {
      segments = old.next(old.reader(), kernel);
    }
    reassignments = new Reassignments(segments);
    return segments;
  }

  /** What the last refresh saw. */
  Segments segments() {
    return segments;
  }

  /** Whether a refresh would see something new, such as a finished merge. */
  boolean changed() throws IOException {
    return kernel.wantsRenumbering()
        || !reassignments.isEmpty()
        || !(segments.reader() instanceof DirectoryReader reader && reader.isCurrent());
  }

  void commit() throws IOException {
    if (writer.hasUncommittedChanges()) {
      writer.commit();
    }
  }

  /** Drops what was not committed. Readers that searches still hold stay usable. */
  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(
        kernel, documents::finishWriting, writer::rollback, segments.reader()::decRef, directory);
  }
}
