package io.evenkeel.fanout;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.index.Share;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Futures;
import io.evenkeel.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A server's answers to the relayed frames of the last second, for the spare of a relay that stops.
 * An answer is used again only for the same {@linkplain Frame#jobIds job}, map and shares, so it is
 * no different from a reply that the network has delayed. Thread-safe.
 */
final class RecentAnswers {
  private static final long KEPT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MOST_BYTES = 4 << 20;

  /**
   * What a frame was answered with, over the shares that were not refused, and from when that may
   * be shown.
   */
  record Answered(List<Share> shares, PackedAnswers answers, long dueNanos) {}

  /** Where an answer to a job lies among an earlier frame's. */
  private record Slice(Answered in, int from, int to) {}

  /** The answers that a frame's jobs already have. */
  static final class Known {
    static final Known NONE = new Known();

    private final Map<Integer, Slice> byPlace = new HashMap<>();

    /** The frame's packed jobs that have no answer yet over those shares, in that glossary. */
    byte[] lacking(Frame frame, List<Share> shares, Glossary glossary) {
      if (!byPlace.isEmpty()) {
        byPlace
            .values()
            .removeIf(
                it -> !it.in.shares.equals(shares) || !it.in.answers.glossary().equals(glossary));
      }
      if (byPlace.isEmpty()) {
        return frame.content().packed();
      }
      List<PackedJob> jobs = frame.jobs();
      var lacking = new ByteWriter();
      IntStream.range(0, jobs.size())
          .filter(place -> !byPlace.containsKey(place))
          .forEach(place -> jobs.get(place).writeTo(lacking));
      return lacking.toByteArray();
    }

    /** All the frame's answers, given those to the so many jobs that were {@link #lacking}. */
    PackedAnswers complete(PackedAnswers fresh, int count) {
      return byPlace.isEmpty() ? fresh : interleave(fresh, count + byPlace.size());
    }

    /** From when all the answers may be shown, if the fresh ones may from then. */
    long dueNanos(long freshNanos) {
      long nanos = freshNanos;
      for (Slice slice : byPlace.values()) {
        nanos = slice.in.dueNanos - nanos > 0 ? slice.in.dueNanos : nanos;
      }
      return nanos;
    }

    private PackedAnswers interleave(PackedAnswers fresh, int jobs) {
      int[] offsets = fresh.offsets(jobs - byPlace.size());
      var all = new ByteWriter();
      for (int place = 0, next = 0; place < jobs; place++) {
        Slice slice = byPlace.get(place);
        if (slice == null) {
          all.writeRaw(fresh.bytes(), offsets[next], offsets[next + 1] - offsets[next]);
          next++;
        } else {
          all.writeRaw(slice.in.answers.bytes(), slice.from, slice.to - slice.from);
        }
      }
      return new PackedAnswers(all.toByteArray(), fresh.glossary());
    }
  }

  /** A frame, from its arrival on. */
  final class Entry {
    private final long[] jobIds;
    private final long mapVersion;
    private final boolean repeat;
    private final List<Share> asked;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private @Nullable Answered answered;

    private Entry(AskShares ask) {
      jobIds = ask.frame().jobIds();
      mapVersion = ask.frame().mapVersion();
      repeat = ask.frame().repeat();
      asked = ask.shares();
    }

    /** Completes once the earlier frames that have some of its jobs have ended. Call it once. */
    CompletableFuture<Known> begin() {
      List<Entry> earlier = jobIds.length == 0 ? List.of() : register(this);
      if (earlier.isEmpty()) {
        return CompletableFuture.completedFuture(Known.NONE);
      }
      var places = new LongIntHashMap(jobIds.length);
      for (int place = 0; place < jobIds.length; place++) {
        places.put(jobIds[place], place);
      }
      List<Entry> twins =
          earlier.stream()
              .filter(each -> each.hasAnyOf(places) && each.asked.equals(asked))
              .toList();
      return Futures.all(twins.stream().map(each -> each.ended).toList())
          .thenApply(
              _ -> {
                var known = new Known();
                twins.forEach(each -> each.addTo(known, places));
                return known;
              });
    }

    private boolean hasAnyOf(LongIntHashMap ids) {
      for (long id : jobIds) {
        if (ids.containsKey(id)) {
          return true;
        }
      }
      return false;
    }

    private void addTo(Known known, LongIntHashMap places) {
      if (answered != null) {
        int[] offsets = answered.answers.offsets(jobIds.length);
        for (int i = 0; i < jobIds.length; i++) {
          if (places.containsKey(jobIds[i])) {
            known.byPlace.put(
                places.get(jobIds[i]), new Slice(answered, offsets[i], offsets[i + 1]));
          }
        }
      }
    }

    /** Call it once the reply may leave, with null if that is a refusal. */
    void end(@Nullable Answered with) {
      if (jobIds.length > 0) {
        answered = with;
        keep(this);
        ended.complete(true);
      }
    }

    private long bytes() {
      return answered == null
          ? 0
          : answered.answers.bytes().length + answered.answers.glossary().excessBytes();
    }
  }

  private record Kept(Entry entry, long bytes, long sinceNanos) {}

  private final Clock clock;
  private final Set<Entry> entries = new LinkedHashSet<>();
  private final Deque<Kept> ended = new ArrayDeque<>();
  private final Set<Entry> repeats = new LinkedHashSet<>();
  private long bytes;

  RecentAnswers(Clock clock) {
    this.clock = clock;
  }

  Entry entryFor(AskShares ask) {
    return new Entry(ask);
  }

  /** Returns the earlier frames to look in. Two share jobs only if one is a repeat. */
  private synchronized List<Entry> register(Entry entry) {
    List<Entry> earlier = new ArrayList<>();
    for (Entry other : entry.repeat ? entries : repeats) {
      if (entry.mapVersion == other.mapVersion) {
        earlier.add(other);
      }
    }
    entries.add(entry);
    if (entry.repeat) {
      repeats.add(entry);
    }
    return earlier;
  }

  private synchronized void keep(Entry entry) {
    long now = clock.nowNanos();
    ended.add(new Kept(entry, entry.bytes(), now));
    bytes += ended.getLast().bytes;
    while (!ended.isEmpty()
        && (bytes > MOST_BYTES || now - ended.getFirst().sinceNanos > KEPT_NANOS)) {
      Kept oldest = ended.remove();
      entries.remove(oldest.entry);
      repeats.remove(oldest.entry);
      bytes -= oldest.bytes;
    }
  }
}
