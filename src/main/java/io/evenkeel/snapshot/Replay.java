package io.evenkeel.snapshot;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Finds the stretches that bring one index of a snapshot up to a moment. They must follow each
 * other from each piece's mark with no gap.
 *
 * <p>A piece or a stretch may have writes from past its mark. Those are replayed again with all
 * that followed them, so the result is exact for any moment after the snapshot or the scan had
 * ended.
 */
public final class Replay {
  /** How far one range has been brought. */
  private record Front(HashRange range, Mark mark, long throughMillis) {}

  private final Manifest.Index base;
  private final long untilMillis;
  private List<Front> fronts;
  private long deletedMillis = Long.MAX_VALUE;

  public Replay(Manifest.Index base, long untilMillis) {
    this.base = base;
    this.untilMillis = untilMillis;
    fronts = Lists.map(base.pieces(), piece -> new Front(piece.range(), piece.mark(), 0));
  }

  /** The latest moment in these rounds that the index can be restored to. */
  public static OptionalLong latest(Log log, List<String> rounds, IndexId index) {
    return rounds.reversed().stream()
        .flatMap(round -> log.read(round).of(index).stream())
        .filter(part -> part.blurredUntilMillis() <= part.throughMillis())
        .mapToLong(Log.Part::throughMillis)
        .findFirst();
  }

  /**
   * Gives the reader each round's stretches that are needed. Throws a 400 if the moment cannot be
   * had.
   *
   * @return the index's definition at the last, or nothing if the rounds end too early
   */
  public Optional<String> run(Log log, List<String> rounds, Consumer<Collection<Stretch>> reader) {
    for (String round : rounds) {
      Log.Part part = log.read(round).of(base.id()).orElse(null);
      if (part != null) {
        reader.accept(advance(part));
        if (throughMillis() >= untilMillis) {
          deletedMillis =
              part.stretches().stream().allMatch(Stretch::isLast)
                  ? Log.millisOf(round)
                  : Long.MAX_VALUE;
          return Optional.of(part.definition());
        }
      }
    }
    return Optional.empty();
  }

  /** When the round began that found the index deleted, or never if the replay ended before it. */
  public long deletedMillis() {
    return deletedMillis;
  }

  /** How far the rounds so far reach, or 0. */
  public long throughMillis() {
    return fronts.stream().mapToLong(Front::throughMillis).min().orElseThrow();
  }

  private Collection<Stretch> advance(Log.Part part) {
    var needed = new LinkedHashSet<Stretch>();
    var next = new ArrayList<Front>();
    for (Front front : fronts) {
      for (Stretch stretch : front.range.select(part.stretches(), Stretch::range)) {
        boolean news = front.throughMillis < untilMillis && front.mark.isBefore(stretch.to());
        if (news) {
          check(front, stretch, part);
          needed.add(stretch);
        }
        next.add(
            new Front(
                front.range.within(stretch.range()),
                news ? stretch.to() : front.mark,
                Math.max(front.throughMillis, stretch.throughMillis())));
      }
    }
    fronts = next;
    needed.removeIf(stretch -> stretch.blocks().isEmpty());
    return needed;
  }

  private void check(Front front, Stretch stretch, Log.Part part) {
    if (front.mark.isBefore(stretch.from())) {
      throw refusal("has a gap after %s. Choose a moment before that, or a later snapshot");
    }
    if (stretch.blurredUntilMillis() > untilMillis) {

      throw refusal(
          "does not have the times of the writes between %s and "
              + Instant.ofEpochMilli(part.blurredUntilMillis())
              + ". Choose an earlier or a later moment");
    }
  }

  /** A 400 for a problem of the log's, in which {@code %s} stands for how far it is of use. */
  public ApiException refusal(String problem) {
    String reached =
        throughMillis() == 0 ? "the snapshot" : Instant.ofEpochMilli(throughMillis()).toString();
    return ApiException.badRequest(
        "the log of [" + base.id().name() + "] " + problem.replace("%s", reached));
  }
}
