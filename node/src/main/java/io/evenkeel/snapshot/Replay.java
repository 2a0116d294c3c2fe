package io.evenkeel.snapshot;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stretches that bring one index of a snapshot up to a moment. They must follow each
 * other from each piece's mark with no gap. Those beyond a gap are passed over, since a later round
 * may begin again from before it.
 *
 * <p>A piece or a stretch may have writes from past its mark. Those are replayed again with all
 * that followed them, so the result is exact for any moment after the snapshot or the scan had
 * ended.
 */
public final class Replay {
  /**
   * Where a replay ends.
   *
   * @param lastRound if given, it takes every write up to the round with that file, whatever the
   *     clocks said, and the time is only that round's
   */
  public record Goal(long millis, @Nullable String lastRound) {
    /** The first at which every router can take over a restore that has a last round. */
    public static final int LEVEL = 17;

    public static final Goal END = at(Long.MAX_VALUE);

    public static Goal at(long millis) {
      return new Goal(millis, null);
    }

    /** Writes with later times are left out. */
    public long cutMillis() {
      return lastRound == null ? millis : Long.MAX_VALUE;
    }
  }

  /** How far one range has been brought, and whether the last round began beyond that. */
  private record Front(HashRange range, Mark mark, long throughMillis, boolean atGap) {}

  private final Manifest.Index base;
  private final long untilMillis;
  private final @Nullable String lastRound;
  private boolean pastLastRound;
  private long lastWritesAfterMillis;
  private List<Front> fronts;
  private String definition;
  private long blurredUntilMillis;
  private long liveThroughMillis;
  private long deletedMillis = Long.MAX_VALUE;

  public Replay(Manifest.Index base, Goal goal) {
    this.base = base;
    untilMillis = goal.cutMillis();
    lastRound = goal.lastRound;
    fronts = Lists.map(base.pieces(), piece -> new Front(piece.range(), piece.mark(), 0, false));
    definition = base.definition();
  }

  /**
   * Gives the reader each round's stretches that are needed. Throws a 400 if the moment cannot be
   * had.
   *
   * @return the index's definition at the last, or nothing if the rounds end too early
   */
  public Optional<String> run(Log log, List<String> rounds, Consumer<Collection<Stretch>> reader) {
    for (String round : rounds) {
      follow(round, log.read(round), reader);
      if (hasArrived()) {
        return Optional.of(definition);
      }
    }
    if (isAtGap()) {
      throw shortfall();
    }
    return Optional.empty();
  }

  void follow(String file, Log.Round round, Consumer<Collection<Stretch>> reader) {
    pastLastRound = lastRound != null && file.compareTo(lastRound) >= 0;
    Log.Part part = round.of(base.id()).orElse(null);
    if (part != null && deletedMillis == Long.MAX_VALUE) {
      reader.accept(advance(part));
      definition = part.definition();
      liveThroughMillis = part.isLast() ? liveThroughMillis : throughMillis();
      deletedMillis = part.isLast() && hasArrived() ? Log.millisOf(file) : Long.MAX_VALUE;
    }
  }

  public Manifest.Index base() {
    return base;
  }

  /** As of the last round so far. */
  public String definition() {
    return definition;
  }

  public boolean hasArrived() {
    return throughMillis() >= untilMillis || (pastLastRound && !isAtGap());
  }

  /** Whether the rounds so far have writes that a replay to that moment would not come to. */
  boolean hasWritesBeyond(long millis) {
    return lastWritesAfterMillis >= millis;
  }

  /** Whether another copy of the index has taken as many writes in every range. */
  public boolean isWithin(Manifest.Index other) {
    return deletedMillis == Long.MAX_VALUE
        && fronts.stream()
            .allMatch(
                front ->
                    !front.atGap
                        && other.piecesIn(front.range).stream()
                            .allMatch(piece -> piece.mark().nextSeqNo() >= front.mark.nextSeqNo()));
  }

  boolean isAtGap() {
    return fronts.stream().anyMatch(Front::atGap);
  }

  long blurredUntilMillis() {
    return blurredUntilMillis;
  }

  /** A 400 that says why the rounds so far do not reach the moment. */
  public ApiException shortfall() {
    return refusal(
        isAtGap()
            ? "has a gap after %s. Choose a moment before that, or a later snapshot"
            : "ends at %s");
  }

  /** When the round ended that found the index deleted, or never if the replay ended before it. */
  public long deletedMillis() {
    return deletedMillis;
  }

  /** The last time up to the moment at which the rounds so far show that the index existed. */
  public long liveMillis() {
    return Math.min(untilMillis, liveThroughMillis);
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
        HashRange range = front.range.within(stretch.range());
        if (news && front.mark.isBefore(stretch.from())) {
          next.add(new Front(range, front.mark, front.throughMillis, true));
          continue;
        }
        if (news) {
          blurredUntilMillis = Math.max(blurredUntilMillis, stretch.blurredUntilMillis());
          check(stretch, part);
          if (!stretch.blocks().isEmpty()) {
            needed.add(stretch);
            lastWritesAfterMillis = Math.max(lastWritesAfterMillis, front.throughMillis);
          }
        }
        next.add(
            new Front(
                range,
                news ? stretch.to() : front.mark,
                Math.max(front.throughMillis, stretch.throughMillis()),
                false));
      }
    }
    fronts = next;
    return needed;
  }

  private void check(Stretch stretch, Log.Part part) {
    if (stretch.blurredUntilMillis() > untilMillis) {
      throw refusal(
          "does not have the times of the writes between %s and "
              + Instant.ofEpochMilli(part.blurredUntilMillis())
              + ", since no server had kept them or the clocks disagreed. Choose an earlier or a later moment");
    }
  }

  /** A 400 for a problem of the log's, in which {@code %s} stands for how far it is of use. */
  private ApiException refusal(String problem) {
    String reached =
        throughMillis() == 0 ? "the snapshot" : Instant.ofEpochMilli(throughMillis()).toString();
    return ApiException.badRequest(
        "the log of [" + base.id().name() + "] " + problem.replace("%s", reached));
  }
}
