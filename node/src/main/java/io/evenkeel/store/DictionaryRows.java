package io.evenkeel.store;

import io.evenkeel.wire.Hashes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Stores dictionaries, and puts them together again. Every listing may need one, so each is there
 * three times, in both tables and so in two files. It is in small pieces with checksums of their
 * own, and a rescue can take each piece from any of the three.
 */
public final class DictionaryRows {
  private static final int PIECE_BYTES = 1 << 10;
  private static final List<Disk.Table> COPIES =
      List.of(Disk.Table.LOG, Disk.Table.RECORDS, Disk.Table.RECORDS);

  /** The keys that 0.3.0 wrote end here. */
  private static final int BYTES_BEFORE_INDEX = Keys.dictionary(0, 0, 0, 0).length;

  private record Name(int number, long checksum, long indexId) {}

  private final Map<Name, SortedMap<Long, byte[]>> pieces = new HashMap<>();

  static List<Disk.Step> stepsToStore(ZstdDictionary dictionary) {
    byte[] content = dictionary.content();
    long checksum = Hashes.of(content, 0, content.length);
    var steps = new ArrayList<Disk.Step>();
    for (int copy = 0; copy < COPIES.size(); copy++) {
      for (int at = 0; at < content.length; at += PIECE_BYTES) {
        steps.add(
            new Disk.Step.Put(
                COPIES.get(copy),
                Keys.dictionary(copy, dictionary.number(), checksum, at, dictionary.indexId()),
                Arrays.copyOfRange(content, at, Math.min(content.length, at + PIECE_BYTES))));
      }
    }
    return steps;
  }

  /**
   * An empty piece stays, so that the number is not given again: a rescue can find both
   * dictionaries in the files.
   */
  static List<Disk.Step> stepsToDelete(ZstdDictionary dictionary) {
    int number = dictionary.number();
    var steps = new ArrayList<Disk.Step>();
    for (int copy = 0; copy < COPIES.size(); copy++) {
      steps.add(
          new Disk.Step.DeleteRange(
              COPIES.get(copy), Keys.dictionary(copy, number), Keys.dictionary(copy, number + 1)));
    }
    long ofNoContent = ~Hashes.of(new byte[0], 0, 0);
    steps.add(
        new Disk.Step.Put(
            COPIES.getFirst(), Keys.dictionary(0, number, ofNoContent, 0), new byte[0]));
    return steps;
  }

  /** Reads the first copy of each. The scrub checks all three. */
  static DictionaryRows in(Disk disk) {
    var found = new DictionaryRows();
    try (Disk.Cursor rows =
        disk.cursor(COPIES.getFirst(), Keys.dictionary(0), Keys.dictionary(1))) {
      for (Disk.Row row; (row = rows.next()) != null; ) {
        found.offer(row);
      }
    }
    return found;
  }

  /** Keeps the row if it is a piece of a dictionary, and says whether it is. */
  public boolean offer(Disk.Row row) {
    byte[] key = row.key();
    if (!Keys.isDictionary(key)) {
      return false;
    }
    long indexId = key.length > BYTES_BEFORE_INDEX ? Keys.number(key, 4) : ZstdDictionary.NO_INDEX;
    pieces
        .computeIfAbsent(
            new Name((int) Keys.number(key, 1), Keys.number(key, 2), indexId), _ -> new TreeMap<>())
        .put(Keys.number(key, 3), row.value());
    return true;
  }

  int highestNumber() {
    return pieces.keySet().stream().mapToInt(Name::number).max().orElse(0);
  }

  /** Those that lack no piece. */
  List<ZstdDictionary> whole() {
    var whole = new ArrayList<ZstdDictionary>();
    pieces.forEach(
        (name, byOffset) -> {
          var joined = new ByteArrayOutputStream();
          byOffset.values().forEach(joined::writeBytes);
          byte[] content = joined.toByteArray();
          if (Hashes.of(content, 0, content.length) == name.checksum) {
            whole.add(new ZstdDictionary(name.number, name.indexId, content));
          }
        });
    return whole;
  }
}
