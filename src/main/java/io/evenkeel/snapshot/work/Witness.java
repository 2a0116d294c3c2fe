package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.store.KeptTimes;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Since;
import java.time.InstantSource;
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
   * @param emptyMillis when it last started with no groups, or 0 if that is not known
   */
  @Since(Branch.LEVEL)
  public record Testimony(long millis, long emptyMillis) {}

  /** The number under which the last empty start is kept. Labels have 48 bits. */
  private static final long EMPTY_START = 1L << 48;

  private Witness() {}

  public static void serve(
      Calls calls, Loop loop, int featureLevel, RecordStore store, InstantSource time) {
    var kept = new KeptTimes(store);
    boolean empty = store.groups().isEmpty();
    long emptyMillis = empty ? time.millis() : kept.millis(EMPTY_START);
    // A start at an earlier level is before every branch.
    if (empty && featureLevel >= Branch.LEVEL) {
      loop.execute(
          () -> {
            var _ = kept.raise(EMPTY_START, emptyMillis);
          });
    }
    calls.serve(
        NoteFile.class,
        loop,
        note ->
            kept.raise(HexFormat.fromHexDigitsToLong(note.label), note.millis)
                .thenApply(millis -> new Testimony(millis, emptyMillis)));
    calls.serve(
        AskNewestFile.class,
        loop,
        ask ->
            completedFuture(
                new Testimony(kept.millis(HexFormat.fromHexDigitsToLong(ask.label)), emptyMillis)));
  }
}
