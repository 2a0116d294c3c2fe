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
import java.util.LinkedHashMap;
import java.util.Map;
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

  record Contents(Map<String, byte[]> notes) {}

  private final Path file;
  private final SpacedCall<Boolean> writes;

  /** The one that was used longest ago is first. */
  private final LinkedHashMap<String, byte[]> notes = new LinkedHashMap<>(16, 0.75f, true);

  NoteFile(Loop loop, Path file) {
    this.file = file;
    writes = new SpacedCall<>(loop, () -> GAP, () -> completedFuture(write()));
    try {
      notes.putAll(CODEC.decode(Files.readAllBytes(file)).notes);
    } catch (IOException | MalformedException _) {
      // The other keepers have them too.
    }
  }

  byte @Nullable [] get(String key) {
    return notes.get(key);
  }

  /** Takes the note of a new key, and completes once it is on disk or has failed to be. */
  CompletableFuture<?> add(String key, byte[] note) {
    notes.put(key, note);
    if (notes.size() > MOST_NOTES) {
      notes.pollFirstEntry();
    }
    return writes.get();
  }

  /** The one that was used longest ago is first. */
  Map<String, byte[]> all() {
    return new LinkedHashMap<>(notes);
  }

  /** Takes those of another server's notes that it lacks. */
  CompletableFuture<?> inherit(Map<String, byte[]> theirs) {
    CompletableFuture<?> written = completedFuture(true);
    for (var note :
        theirs.entrySet().stream().filter(each -> !notes.containsKey(each.getKey())).toList()) {
      written = add(note.getKey(), note.getValue());
    }
    return written;
  }

  private boolean write() {
    try {
      DurableFiles.replace(file, CODEC.encode(new Contents(notes)));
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
