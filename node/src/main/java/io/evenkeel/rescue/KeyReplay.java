package io.evenkeel.rescue;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.cursors.LongLongCursor;
import io.evenkeel.store.Absences;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Keys;
import io.evenkeel.store.RocksFolder;
import io.evenkeel.store.RocksLogFile;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Works out which listings a store had, when RocksDB cannot open it for want of a manifest. Nothing
 * then says whether a file is missing too, so a group's keys count only if they are as many as its
 * state says.
 */
final class KeyReplay implements RocksScraps.Steps {
  private record Range(int slot, long indexId) {}

  /** By a key's hash, twice the sequence number of its last step, and one more if that is a put. */
  private final Map<Range, LongLongHashMap> lastSteps = new HashMap<>();

  private final Set<Integer> onceFlawed = new HashSet<>();

  private KeyReplay() {}

  /** Null unless the manifest alone is damaged. */
  static @Nullable KeyReplay of(RocksFolder folder) throws IOException {
    if (folder.isCondemned() || folder.hasSoundManifest() || !hasAllKeys(folder)) {
      return null;
    }
    return ofReadable(folder);
  }

  /** Of the keys that pass their checksums, which may not be all. */
  static KeyReplay ofReadable(RocksFolder folder) throws IOException {
    var replay = new KeyReplay();
    RocksScraps.read(folder, _ -> {}, replay);
    return replay;
  }

  /** Whether no key in the folder's files is damaged. A whole file may still be missing. */
  static boolean hasAllKeys(RocksFolder folder) throws IOException {
    return folder.files().stream().allMatch(KeyReplay::hasAllItsKeys);
  }

  private static boolean hasAllItsKeys(Path file) {
    try (var options = new Options();
        var table = new SstFileReader(options)) {
      if (file.toString().endsWith(".log")) {
        new RocksLogFile(file).check(0);
      } else if (file.toString().endsWith(".sst")) {
        table.open(file.toString());
        table.verifyChecksum();
      }
      return true;
    } catch (IOException | RocksDBException _) {
      return false;
    }
  }

  @Override
  public void step(byte[] key, long sequence, boolean put) {
    if (Keys.isOfKind(key, Keys.LISTING)) {
      LongLongHashMap steps =
          lastSteps.computeIfAbsent(
              new Range(Keys.slotOf(key), Keys.number(key, 0)), _ -> new LongLongHashMap());
      long hash = Hashes.of(key, 0, key.length);
      steps.put(hash, Math.max(steps.get(hash), 2 * sequence + (put ? 1 : 0)));
    } else if (put && Keys.isOfKind(key, Keys.FLAW)) {
      onceFlawed.add(Keys.slotOf(key));
    }
  }

  /** Null if the slot's keys may not be those of that state. */
  @Nullable Absences absences(int slot, GroupState state) {
    long keys = state.shares().keySet().stream().mapToLong(id -> count(new Range(slot, id))).sum();
    if (onceFlawed.contains(slot) || keys != state.size()) {
      return null;
    }
    return new Absences(state, slot, key -> !has(key));
  }

  /** Whether the last step that was read of a listing's key is a put. */
  boolean has(byte[] key) {
    LongLongHashMap steps = lastSteps.get(new Range(Keys.slotOf(key), Keys.number(key, 0)));
    return steps != null && steps.get(Hashes.of(key, 0, key.length)) % 2 == 1;
  }

  private long count(Range range) {
    long count = 0;
    for (LongLongCursor last : lastSteps.getOrDefault(range, new LongLongHashMap())) {
      count += last.value % 2;
    }
    return count;
  }
}
