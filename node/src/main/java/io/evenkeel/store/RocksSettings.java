package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.util.Native;
import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.NativeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's native library and options, sized so that an idle server stays small. */
public final class RocksSettings implements AutoCloseable {
  private static final long MIB = 1 << 20;
  static final long WRITE_BUFFER_BYTES = 16 * MIB;
  static final long MOST_LOG_BYTES = 64 * MIB;
  static final int LEAST_BLOB_BYTES = 256;
  private static boolean loaded;

  /**
   * RocksDB runs more than one only while it is behind. Each table may then have one waiting for
   * the last level, and a third merges new files meanwhile.
   */
  private static final int COMPACTIONS = 3;

  /**
   * RocksDB's default rises with its releases. This one is what the last release of Evenkeel opens,
   * and what a rescue can read from a damaged file.
   */
  private static final int TABLE_FORMAT = 7;

  private final LRUCache cache = new LRUCache(32 * MIB, 2);
  private final BloomFilter filter = new BloomFilter(10);
  private final ColumnFamilyOptions records = records();

  /** Entries soon die, and a blob file would stay until the last of its entries had. */
  private final ColumnFamilyOptions log = table().setLevel0FileNumCompactionTrigger(2);

  private final DBOptions database;

  /**
   * Chooses how much of a log's unreadable end is forgiven.
   *
   * @param marked whether a {@link SyncMark} tells a torn tail from damage. Without one, only a
   *     record that the file's end cuts short counts as torn
   */
  public RocksSettings(boolean marked) {
    // Each log file then names the one before it, so that a missing one is noticed.
    var tracking = new Properties();
    tracking.setProperty("track_and_verify_wals", "true");
    tracking.setProperty("track_and_verify_wals_in_manifest", "true");
    database =
        requireNonNull(DBOptions.getDBOptionsFromProps(tracking))
            .setWalRecoveryMode(
                marked
                    ? WALRecoveryMode.PointInTimeRecovery
                    : WALRecoveryMode.TolerateCorruptedTailRecords)
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setMaxBackgroundJobs(1 + COMPACTIONS)
            .setMaxFileOpeningThreads(1)
            .setMaxTotalWalSize(MOST_LOG_BYTES)
            // RocksDB reserves about a write buffer of disk for each file that it starts.
            .setAllowFAllocate(false)
            // A scan reads each blob file in order, so the kernel should be free to read ahead.
            .setAdviseRandomOnOpen(false)
            .setBytesPerSync(MIB)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
  }

  /**
   * Loads the library, and zstd's, from a folder that is deleted at once. RocksDB's own way deletes
   * its copy only at a clean exit, which leaves 17 MB behind for each killed process.
   *
   * @param fallback where to make that folder if the temporary one will not do
   */
  static synchronized void loadLibrary(Path fallback) throws IOException {
    if (loaded) {
      return;
    }
    Path folder = Files.createTempDirectory(NativeFolder.temporaryOr(fallback), "evenkeel-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
      Native.load(folder.toFile()); // At the first write, the disk might be full.
      startThreads();
      loaded = true;
    } catch (UnsatisfiedLinkError e) {
      throw StoreException.refusal(
          "cannot load RocksDB's library. If its folder is mounted noexec, name another with"
              + " EVENKEEL_JAVA_OPTS=-Djava.io.tmpdir=DIR: "
              + e.getMessage());
    } finally {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(folder);
    }
  }

  /**
   * RocksDB's threads inherit their starter's priority. Writes stop while flushes are behind, or
   * the short compactions that merge what was flushed. So only those into the last level give way,
   * which are the long ones and rewrite the blobs.
   */
  private static void startThreads() {
    Env.getDefault()
        .setBackgroundThreads(1, Priority.HIGH)
        .setBackgroundThreads(COMPACTIONS, Priority.LOW);
    try (ExecutorService starter =
        Executors.newSingleThreadExecutor(Background.threads("rocksdb"))) {
      starter.execute(() -> Env.getDefault().setBackgroundThreads(1, Priority.BOTTOM));
    }
  }

  public DBOptions database() {
    return database;
  }

  /** In the order of {@link RocksTables}. */
  public List<ColumnFamilyDescriptor> tables() {
    return List.of(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, records),
        new ColumnFamilyDescriptor("log".getBytes(UTF_8), log));
  }

  /**
   * Keys are random hashes and values are kilobytes, so values go to blob files: compaction then
   * rewrites only keys, and a read unpacks only its own listing.
   */
  private ColumnFamilyOptions records() {
    return table()
        .setEnableBlobFiles(true)
        .setMinBlobSize(LEAST_BLOB_BYTES)
        // A rescue unpacks no other kind from a damaged file.
        .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)

        // Spares nearly every read a walk through the write buffer.
        .setMemtablePrefixBloomSizeRatio(0.005)
        .setMemtableWholeKeyFiltering(true);
  }

  private ColumnFamilyOptions table() {
    return new ColumnFamilyOptions()
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(3)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setMaxBytesForLevelBase(32 * MIB)
        .setTargetFileSizeBase(16 * MIB)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT)
                .setChecksumType(ChecksumType.kXXH3)
                .setBlockCache(cache)
                .setFilterPolicy(filter));
  }

  @Override
  public void close() {
    List.of(database, records, log, filter, cache).forEach(AbstractNativeReference::close);
  }
}
