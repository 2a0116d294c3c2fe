package io.evenkeel.store;

import static io.evenkeel.store.Disk.Table.RECORDS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever befalls the files that RocksDB reads at its start, a store opens whole or is refused.
 */
class DamagedFilesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEAD_BYTES = 7;

  /** The types of RocksDB's recycled logs. In any other log, its reader never gets past one. */
  private static final byte[] ENDLESS_TYPES = {5, 6, 7, 8, 11, (byte) 131};

  @TempDir Path parent;
  private final Random random = new Random(SEED);
  private final List<byte[]> acknowledged = new ArrayList<>();
  private final Map<String, byte[]> files = new TreeMap<>();

  /** Leaves some records in table and blob files, and three blocks of them in the log. */
  @BeforeEach
  void fillAStore() throws IOException {
    Path folder = parent.resolve("sound");
    for (int writes : new int[] {4, 16}) {
      try (Disk disk = RocksDisk.open(folder)) {
        for (int i = 0; i < writes; i++) {
          // Four of these fill a block exactly, so a skipped block leaves no broken write behind.
          byte[] value = noise(i < 12 ? BLOCK_BYTES / 4 - 24 : 1 + random.nextInt(600));
          var synced = new CompletableFuture<Void>();
          disk.writeAndSync(
              List.of(RecordStore.put(key(acknowledged.size()), value)),
              () -> synced.complete(null));
          synced.join();
          acknowledged.add(value);
        }
      }
    }
    try (Stream<Path> stored = Files.list(folder)) {
      for (Path file : stored.toList()) {
        files.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"MANIFEST, 30", ".log, 30", "CURRENT, 10", "OPTIONS, 3", "IDENTITY, 3", "SYNCED, 3"})
  void aStretchOfNoiseOrZerosOrALostEnd(String kind, int trials) throws IOException {
    String name = nameOf(kind);
    for (int trial = 0; trial < trials; trial++) {
      byte[] bytes = bytesOf(name);
      int at = random.nextInt(bytes.length);
      int length = Math.min(1 + random.nextInt(1 << random.nextInt(13)), bytes.length - at);
      switch (trial % 3) {
        case 0 -> System.arraycopy(noise(length), 0, bytes, at, length);
        case 1 -> Arrays.fill(bytes, at, at + length, (byte) 0);
        default -> bytes = Arrays.copyOf(bytes, at);
      }
      var _ = opensWhole(name, bytes, "trial " + trial + " at " + at);
    }
  }

  @ParameterizedTest
  @CsvSource({"MANIFEST, true", "MANIFEST, false", ".log, true", ".log, false"})
  void aWrongTypeOrLengthOrZerosInAnyRecordsHeadIsDamage(String kind, boolean marked)
      throws IOException {
    if (!marked) {
      files.remove(SyncMark.NAME);
    }
    String name = nameOf(kind);
    List<Integer> heads = headsIn(bytesOf(name));
    assertThat(heads).hasSizeGreaterThan(4);
    // A log ends with an empty write, whose loss is no damage.
    for (int at : kind.equals(".log") ? heads.subList(0, heads.size() - 1) : heads) {
      byte[] retyped = bytesOf(name);
      retyped[at + 6] = ENDLESS_TYPES[random.nextInt(ENDLESS_TYPES.length)];
      byte[] lengthened = bytesOf(name);
      lengthened[at + 5] ^= 0x40;
      byte[] zeroed = bytesOf(name);
      Arrays.fill(zeroed, at, at + HEAD_BYTES, (byte) 0);

      assertThat(opensWhole(name, zeroed, "zeros at " + at)).isFalse();
      assertThat(opensWhole(name, retyped, "the type at " + at)).isFalse();
      assertThat(opensWhole(name, lengthened, "the length at " + at)).isFalse();
    }
  }

  @Test
  void aManifestThatLostItsLastRecordsIsDamage() throws IOException {
    String name = nameOf("MANIFEST");
    for (int at : headsIn(bytesOf(name))) {
      byte[] cut = Arrays.copyOf(bytesOf(name), at);
      assertThat(opensWhole(name, cut, "cut at " + at)).isFalse();
      byte[] zeroed = Arrays.copyOf(cut, bytesOf(name).length);
      assertThat(opensWhole(name, zeroed, "zeros from " + at)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", ".log"})
  void aLastRecordThatIsCutShortOrAllZerosIsATornTail(String kind) throws IOException {
    String name = nameOf(kind);
    byte[] sound = bytesOf(name);
    byte[] last = Arrays.copyOfRange(sound, headsIn(sound).getLast(), sound.length);
    for (int opening = 0; opening < 2; opening++) {
      for (byte[] tail :
          List.of(
              Arrays.copyOf(last, HEAD_BYTES - 1),
              Arrays.copyOf(last, last.length - 1),
              new byte[2 * BLOCK_BYTES])) {
        assertThat(opensWhole(name, join(sound, tail), "a tail of " + tail.length)).isTrue();
      }
      files.remove(SyncMark.NAME);
    }
  }

  @Test
  void noiseAfterTheLastSyncedWriteIsATornTail() throws IOException {
    String name = nameOf(".log");
    byte[] sound = bytesOf(name);
    for (byte type : ENDLESS_TYPES) {
      byte[] torn = join(sound, noise(2 * BLOCK_BYTES));
      // RocksDB reads on past a bad record, from the start of the next block.
      for (int at = sound.length; at + 6 < torn.length; at += BLOCK_BYTES - at % BLOCK_BYTES) {
        torn[at + 6] = type;
      }
      assertThat(opensWhole(name, torn, "a tail of type " + type)).isTrue();
    }
  }

  /** False if the store is set aside. Fails if it hangs, throws, or opens without a record. */
  private boolean opensWhole(String name, byte[] bytes, String harm) throws IOException {
    String what = name + ", " + harm + ", seed " + SEED;
    Path folder = Files.createDirectories(parent.resolve("trial/records"));
    for (var file : files.entrySet()) {
      Files.write(folder.resolve(file.getKey()), file.getValue());
    }
    Files.write(folder.resolve(name), bytes);
    boolean whole;
    try (Disk disk =
        assertTimeoutPreemptively(Duration.ofSeconds(30), () -> RocksDisk.open(folder), what)) {
      whole = Files.notExists(folder.resolveSibling("records.damaged-1"));
      for (int i = 0; i < acknowledged.size(); i++) {
        assertThat(Arrays.equals(disk.get(RECORDS, key(i)), whole ? acknowledged.get(i) : null))
            .as("record %d after %s", i, what)
            .isTrue();
      }
    }
    IOUtils.rm(parent.resolve("trial"));
    return whole;
  }

  private static List<Integer> headsIn(byte[] log) {
    ByteBuffer bytes = ByteBuffer.wrap(log).order(LITTLE_ENDIAN);
    var heads = new ArrayList<Integer>();
    for (int at = 0; at < log.length; ) {
      heads.add(at);
      at += HEAD_BYTES + Short.toUnsignedInt(bytes.getShort(at + 4));
      int left = BLOCK_BYTES - at % BLOCK_BYTES;
      at += left < HEAD_BYTES ? left : 0;
    }
    return heads;
  }

  private String nameOf(String kind) {
    return files.keySet().stream().filter(name -> name.contains(kind)).toList().getLast();
  }

  private byte[] bytesOf(String name) {
    return files.getOrDefault(name, new byte[0]).clone();
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] join(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }
}
