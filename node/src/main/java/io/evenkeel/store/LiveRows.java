package io.evenkeel.store;

import java.util.HashMap;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Measures what a compaction would write, which leaves out deleted rows. Not thread-safe. */
final class LiveRows {
  /** A row's sequence number, lengths, filter bits and pointer to its blob. */
  private static final int OVERHEAD_BYTES = 32;

  /** The table had at least so many bytes at that sequence number. */
  private record Count(long sequence, long bytes) {}

  private final RocksDB db;
  private final RocksTables tables;
  private final Map<Integer, Count> byTable = new HashMap<>();

  LiveRows(RocksDB db, RocksTables tables) {
    this.db = db;
    this.tables = tables;
  }

  /** The size of the table files that they would make, counted only until it passes the limit. */
  long bytes(ColumnFamilyHandle table, long limit) throws RocksDBException {
    long sequence = db.getLatestSequenceNumber();
    Count last = byTable.get(table.getID());
    if (last != null && last.sequence == sequence && last.bytes > limit) {
      return last.bytes;
    }
    boolean hasBlobs = table.equals(tables.of(Disk.Table.RECORDS));
    long bytes = 0;
    try (var options = new ReadOptions().setFillCache(false);
        RocksIterator rows = db.newIterator(table, options)) {
      for (rows.seekToFirst(); rows.isValid() && bytes <= limit; rows.next()) {
        int value = rows.value().length;
        bytes += OVERHEAD_BYTES + rows.key().length;
        bytes += hasBlobs && value >= RocksSettings.LEAST_BLOB_BYTES ? 0 : value;
      }
      rows.status();
    }
    byTable.put(table.getID(), new Count(sequence, bytes));
    return bytes;
  }
}
