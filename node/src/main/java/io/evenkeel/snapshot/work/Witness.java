package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.store.KeptTimes;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Since;
import java.util.HexFormat;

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
   */
  @Since(Branch.LEVEL)
  public record Testimony(long millis, long emptyMillis) {}

  private Witness() {}

  public static void serve(Calls calls, Loop loop, RecordStore store) {
    var kept = new KeptTimes(store);
    calls.serve(
        NoteFile.class,
        loop,
        note ->
            kept.raise(HexFormat.fromHexDigitsToLong(note.label), note.millis)
                .thenApply(millis -> new Testimony(millis, 0)));
    calls.serve(
        AskNewestFile.class,
        loop,
        ask ->
            completedFuture(
                new Testimony(kept.millis(HexFormat.fromHexDigitsToLong(ask.label)), 0)));
  }
}
