package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Sites;
import io.evenkeel.store.FileNotes;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's notes of the newest file of each {@link Branch}. They are in the record store, and so
 * go back in time with the listings.
 */
public final class Witness {
  /** The first level at which notes are for groups, and a server says since when it has run. */
  public static final int LEVEL = 17;

  /** The groups that a server is to answer for, by the router's map. Its own may be stale. */
  public record Held(List<Integer> groups, Ranges ranges) {}

  /**
   * Has the server note a file of that time, which is about to be written.
   *
   * @param former whether the cluster has gone on to another label, as any copy has
   */
  @Since(Branch.LEVEL)
  public record NoteFile(
      String label,
      long millis,
      @Since(LEVEL) @Nullable Held held,
      @Since(Sites.LEVEL) Boolean former)
      implements NodeRequest<Testimony> {
    public NoteFile {
      former = Objects.requireNonNullElse(former, false);
    }
  }

  @Since(Branch.LEVEL)
  public record AskNewestFile(String label, @Since(LEVEL) @Nullable Held held)
      implements NodeRequest<Testimony> {}

  /**
   * What a server knows of a label.
   *
   * @param millis the time of the newest file that it has noted for no particular group, or 0
   * @param emptyMillis always 0. Level 16 has it for the time of the last start with no groups
   * @param livedMillis the time of the newest file that it has noted since it started, or 0
   */
  @Since(Branch.LEVEL)
  public record Testimony(
      long millis,
      long emptyMillis,
      @Since(LEVEL) Long livedMillis,
      @Since(LEVEL) Map<Integer, Long> millisByGroup) {
    public Testimony {
      livedMillis = Objects.requireNonNullElse(livedMillis, 0L);
      millisByGroup = Objects.requireNonNullElse(millisByGroup, Map.of());
    }

    public long millisFor(int group) {
      return millisByGroup.getOrDefault(group, millis);
    }
  }

  /** Asks whether a label can be another running cluster's. */
  @Since(LEVEL)
  public record AskPast(String label, long fromMillis, long untilMillis)
      implements NodeRequest<Past> {}

  /**
   * What a server remembers, whatever has become of its groups.
   *
   * @param notedMillis the time of the newest file that it has ever noted under the label, or 0
   * @param ran whether it ran at some time in the period
   * @param copied whether it noted the label only on another disk, whose files were copied here
   */
  @Since(LEVEL)
  public record Past(long notedMillis, boolean ran, @Since(Sites.LEVEL) Boolean copied) {
    public Past {
      copied = Objects.requireNonNullElse(copied, false);
    }
  }

  /** Asks which of the labels a server has noted on the disk that it has now. */
  @Since(Sites.LEVEL)
  public record AskDisk(List<String> labels) implements NodeRequest<NotedHere> {}

  @Since(Sites.LEVEL)
  public record NotedHere(List<String> labels) {}

  /** How often a server stores that it still runs. */
  private static final Duration PULSE = Duration.ofSeconds(1);

  private Witness() {}

  public static void serve(Calls calls, Loop loop, FileNotes notes, LongSupplier millis) {
    long startMillis = millis.getAsLong();
    Runnable pulse = () -> notes.noteRun(startMillis, millis.getAsLong() + PULSE.toMillis());
    loop.execute(pulse);
    loop.every(PULSE, pulse);
    calls.serve(
        AskPast.class,
        loop,
        ask ->
            completedFuture(
                new Past(
                    notes.newestMillis(ask.label),
                    notes.ranBetween(ask.fromMillis, ask.untilMillis),
                    notes.areCopied(ask.label))));
    calls.serve(
        AskDisk.class,
        loop,
        ask ->
            completedFuture(
                new NotedHere(ask.labels.stream().filter(notes::wereMadeHere).toList())));
    var lived = new HashMap<String, Long>();
    BiFunction<String, Map<Integer, Long>, Testimony> testify =
        (label, byGroup) ->
            new Testimony(notes.millis(label), 0, lived.getOrDefault(label, 0L), byGroup);
    calls.serve(
        NoteFile.class,
        loop,
        note -> {
          lived.merge(note.label, note.millis, Math::max);
          var durable =
              note.held == null
                  ? notes.note(note.label, note.millis)
                  : note.former
                      ? notes.noteFormer(
                          note.label, note.millis, note.held.groups, note.held.ranges)
                      : notes.note(note.label, note.millis, note.held.groups, note.held.ranges);
          Testimony noted = testify.apply(note.label, Map.of());
          return durable.thenApply(_ -> noted);
        });
    calls.serve(
        AskNewestFile.class,
        loop,
        ask -> {
          var byGroup = new TreeMap<Integer, Long>();
          if (ask.held != null) {
            for (int group : ask.held.groups) {
              byGroup.put(group, notes.millis(ask.label, group, ask.held.ranges));
            }
          }
          return completedFuture(testify.apply(ask.label, byGroup));
        });
  }
}
