package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.SpacedCall;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A keeper's {@linkplain KeptNotes#rememberUnder lasting} notes. Confined to a loop. */
final class NoteFile {
  private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);
  private static final Codec<Contents> CODEC = Codec.of(Contents.class);
  private static final int MOST_NOTES = 10_000;

  /** The notes that come within this time share one write. */
  private static final Duration GAP = Duration.ofMillis(20);

  /**
   * @param notes with the one that was used longest ago first
   * @param dropped for each kind of note, the latest time in the key of one that has made room
   */
  record Contents(Map<String, byte[]> notes, Map<String, Long> dropped) {}

  private final Path file;
  private final SpacedCall<Boolean> writes;

  /** The one that was used longest ago is first. */
  private final LinkedHashMap<String, byte[]> notes = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<String, Long> dropped = new TreeMap<>();

  /** How many notes there are of each kind. */
  private final Map<String, Integer> counts = new TreeMap<>();

  NoteFile(Loop loop, Path file) {
    this.file = file;
    writes = new SpacedCall<>(loop, () -> GAP, () -> completedFuture(write()));
    try {
      take(CODEC.decode(Files.readAllBytes(file)));
    } catch (IOException | MalformedException _) {
      // The other keepers have them too.
    }
  }

  /** The key of a note about something that began at that time. */
  static String key(String name, long sinceMillis) {
    return name + " " + HexFormat.of().toHexDigits(sinceMillis);
  }

  private static long timeIn(String key) {
    return HexFormat.fromHexDigitsToLong(key, key.lastIndexOf(' ') + 1, key.length());
  }

  private static String kindOf(byte[] note) {
    return HexFormat.of().formatHex(note);
  }

  /** The key's note, or else one unlike the given one that it may have had. */
  byte @Nullable [] getOrDropped(String key, byte[] given) {
    byte[] kept = notes.get(key);
    return kept != null
        ? kept
        : dropped.entrySet().stream()
            .filter(kind -> kind.getValue() >= timeIn(key) && !kind.getKey().equals(kindOf(given)))
            .findFirst()
            .map(kind -> HexFormat.of().parseHex(kind.getKey()))
            .orElse(null);
  }

  byte @Nullable [] get(String key) {
    return notes.get(key);
  }

  /** Takes the note of a new key, and completes once it is on disk or has failed to be. */
  CompletableFuture<?> add(String key, byte[] note) {
    put(key, note);
    return writes.get();
  }

  /** The commonest kind makes room, so that a flood of one kind costs no note of another. */
  private void put(String key, byte[] note) {
    notes.put(key, note);
    counts.merge(kindOf(note), 1, Integer::sum);
    if (notes.size() > MOST_NOTES) {
      String kind = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
      byte[] commonest = HexFormat.of().parseHex(kind);
      String oldest =
          notes.entrySet().stream()
              .filter(each -> Arrays.equals(each.getValue(), commonest))
              .findFirst()
              .orElseThrow()
              .getKey();
      notes.remove(oldest);
      counts.merge(kind, -1, Integer::sum);
      dropped.merge(kind, timeIn(oldest), Math::max);
    }
  }

  Contents contents() {
    return new Contents(new LinkedHashMap<>(notes), new TreeMap<>(dropped));
  }

  /** Takes what it lacks of another server's, and completes as {@link #add} does. */
  CompletableFuture<?> inherit(Contents theirs) {
    take(theirs);
    return writes.get();
  }

  private void take(Contents contents) {
    contents.dropped.forEach((kind, time) -> dropped.merge(kind, time, Math::max));
    contents.notes.forEach(
        (key, note) -> {
          if (!notes.containsKey(key)) {
            put(key, note);
          }
        });
  }

  private boolean write() {
    try {
      DurableFiles.replace(file, CODEC.encode(new Contents(notes, dropped)));
      return true;
    } catch (IOException e) {
      LOG.debug("Notes on pages are kept only in memory", e);
      forgetFile();
      return false;
    }
  }

  /** After a restart, a file that lacks a note would pass for a whole one. */
  private void forgetFile() {
    try {
      DurableFiles.delete(file);
    } catch (IOException e) {
      LOG.debug("Outdated notes on pages are left on disk", e);
    }
  }
}
