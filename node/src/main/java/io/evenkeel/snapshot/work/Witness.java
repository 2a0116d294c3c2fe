package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.store.KeptTimes;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Since;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A server's note of the newest file of each {@link Branch}. It is in the record store, and so goes
 * back in time with the listings.
 */
public final class Witness {
  /** Has the server note a file of that time, which is about to be written. */
  @Since(Branch.LEVEL)
  public record NoteFile(String label, long millis) implements NodeRequest<Testimony> {}

  @Since(Branch.LEVEL)
  public record AskNewestFile(String label) implements NodeRequest<Testimony> {}

  /**
   * What a server knows of a branch.
   *
   * @param millis the time of the newest file that it has noted, or 0
   * @param emptyMillis always 0. Level 16 has it for the time of the last start with no groups
   * @param livedMillis the time of the newest file that it has noted since it started, or 0
   */
  @Since(Branch.LEVEL)
  public record Testimony(long millis, long emptyMillis, @Since(17) Long livedMillis) {
    public Testimony {
      livedMillis = Objects.requireNonNullElse(livedMillis, 0L);
    }
  }

  private Witness() {}

  public static void serve(Calls calls, Loop loop, RecordStore store) {
    var kept = new KeptTimes(store);
    var lived = new HashMap<String, Long>();
    calls.serve(
        NoteFile.class,
        loop,
        note -> {
          long livedMillis = lived.merge(note.label, note.millis, Math::max);
          return kept.raise(HexFormat.fromHexDigitsToLong(note.label), note.millis)
              .thenApply(millis -> new Testimony(millis, 0, livedMillis));
        });
    calls.serve(
        AskNewestFile.class,
        loop,
        ask ->
            completedFuture(
                new Testimony(
                    kept.millis(HexFormat.fromHexDigitsToLong(ask.label)),
                    0,
                    lived.getOrDefault(ask.label, 0L))));
  }
}
