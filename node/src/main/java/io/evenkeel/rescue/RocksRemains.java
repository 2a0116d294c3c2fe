package io.evenkeel.rescue;

import io.evenkeel.store.Disk;
import io.evenkeel.store.Holes;
import io.evenkeel.store.Keys;
import io.evenkeel.store.RocksFolder;
import io.evenkeel.store.RocksSettings;
import io.evenkeel.store.RocksTables;
import io.evenkeel.store.SyncMark;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads the rows of a damaged store that still pass their checksums. It changes no record. */
final class RocksRemains implements AutoCloseable {
  /**
   * A listing's key up to the end of its hash. To pass a bad row, keys are taken for such numbers.
   */
  private static final int KEY_BYTES = Keys.of(0, Keys.LISTING, 0, 0).length;

  /** Far less than the distance between two listings' hashes. */
  private static final BigInteger LEAST_STEP = BigInteger.ONE.shiftLeft(16);

  private static final BigInteger EVEN_STEPS = BigInteger.valueOf(128);

  private final RocksSettings settings;
  private final RocksTables tables = new RocksTables(new ArrayList<>());
  private final RocksDB db;
  private final boolean condemned;
  private final boolean untrusted;

  /** Throws if the files that say what the store consists of are damaged. */
  RocksRemains(RocksFolder folder) throws IOException, RocksDBException {
    try (var mark = new SyncMark(folder.path())) {
      folder.checkFiles(mark);
      long synced = mark.read().orElse(Long.MAX_VALUE);
      settings = new RocksSettings(mark.read().isPresent());
      try {
        db =
            RocksDB.openReadOnly(
                settings.database(), folder.path().toString(), settings.tables(), tables.handles());
      } catch (RocksDBException e) {
        settings.close();
        throw e;
      }
      condemned = folder.isCondemned();
      untrusted = condemned || db.getLatestSequenceNumber() < synced;
    }
  }

  /** Whether rows that pass their checksums may still be old or wrong. */
  boolean untrusted() {
    return untrusted;
  }

  /** Null if the record is absent or unreadable. */
  byte @Nullable [] get(byte[] key) {
    try {
      return db.get(tables.of(Disk.Table.RECORDS), key);
    } catch (RocksDBException _) {
      return null;
    }
  }

  /** Whether the record is known to be absent, as of the last write that can be read. */
  boolean lacks(byte[] key) {
    return !condemned && readsAsAbsent(key);
  }

  /** Whether the files have no such record, right or wrong. */
  boolean readsAsAbsent(byte[] key) {
    try {
      return db.get(tables.of(Disk.Table.RECORDS), key) == null;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** Gives the readable rows from one key up to another, and says where it may have missed some. */
  List<Holes.Span> scan(Disk.Table table, byte[] from, byte[] to, Consumer<Disk.Row> reader) {
    var missed = new ArrayList<Holes.Span>();
    try (var end = new Slice(to);
        var options = new ReadOptions().setIterateUpperBound(end).setFillCache(false)) {
      for (byte[] at = from; at != null; ) {
        try (RocksIterator rows = db.newIterator(tables.of(table), options)) {
          for (rows.seek(at); rows.isValid(); rows.next()) {
            at = rows.key();
            reader.accept(new Disk.Row(at, rows.value()));
          }
          rows.status();
          break;
        } catch (RocksDBException _) {
          byte[] past = pastDamage(table, options, at, to);
          missed.add(new Holes.Span(at, past == null ? to : past));
          at = past;
        }
      }
    }
    return missed;
  }

  /**
   * RocksDB does not tell which key failed, so this searches for where reading works again: with
   * doubling steps, then with even ones in case those passed a sound row between two bad ones, and
   * then by halving.
   */
  private byte @Nullable [] pastDamage(
      Disk.Table table, ReadOptions options, byte[] after, byte[] to) {
    BigInteger end = number(to);
    Predicate<BigInteger> sound = at -> at.compareTo(end) >= 0 || reads(table, options, at);
    BigInteger bad = number(after);
    BigInteger step = LEAST_STEP;
    while (!sound.test(bad.add(step))) {
      step = step.shiftLeft(1);
    }
    step = step.divide(EVEN_STEPS).max(LEAST_STEP);
    while (!sound.test(bad.add(step))) {
      bad = bad.add(step);
    }
    while (step.compareTo(LEAST_STEP) > 0) {
      step = step.shiftRight(1);
      bad = sound.test(bad.add(step)) ? bad : bad.add(step);
    }
    return bad.add(step).compareTo(end) >= 0 ? null : key(bad.add(step));
  }

  private boolean reads(Disk.Table table, ReadOptions options, BigInteger from) {
    try (RocksIterator rows = db.newIterator(tables.of(table), options)) {
      rows.seek(key(from));
      rows.status();
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  private static BigInteger number(byte[] key) {
    return new BigInteger(1, Arrays.copyOf(key, KEY_BYTES));
  }

  private static byte[] key(BigInteger number) {
    byte[] padded = number.setBit(Byte.SIZE * KEY_BYTES).toByteArray();
    return Arrays.copyOfRange(padded, 1, padded.length);
  }

  @Override
  public void close() {
    tables.handles().forEach(ColumnFamilyHandle::close);
    db.close();
    settings.close();
  }
}
