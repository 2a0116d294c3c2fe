package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that wait for a frame. Equal jobs that wait together are sent once; a job never joins a
 * frame that has left, whose answer could be too old. Thread-safe.
 */
final class JobQueue {
  /** A frame with this many bytes takes no more jobs, however few it has. */
  static final int FULL_FRAME_BYTES = 8 << 20;

  /**
   * Jobs that stay together: one search, or at a relay one router's frame.
   *
   * @param relayed the frame that they came in, or null for a search of this router's
   * @param asOf the oldest version of the map that will do
   * @param answered gets the merged frame, and the place in it of each of the jobs
   * @param expired runs instead, if the deadline passes before they are sent
   */
  record Ticket(
      List<PackedJob> jobs,
      @Nullable Frame relayed,
      ClusterMap asOf,
      Deadline deadline,
      BiConsumer<Merged, int[]> answered,
      Runnable expired) {
    private long bytes() {
      long bytes = 0;
      for (PackedJob job : jobs) {
        bytes += job.heapBytes();
      }
      return bytes;
    }
  }

  /**
   * Tickets that agree on this can share a frame.
   *
   * @param mapVersion at a relay, the version that the router's other ranges use too. A router puts
   *     0, or each of the ten versions in a second would cut a frame in two
   * @param covers at a relay, those that the router's other ranges go by too
   */
  record Kind(Scope scope, long indexId, long mapVersion, List<Cover> covers) {}

  /**
   * A frame's answers for so many owners, with where each begins and then where the last ends. The
   * path begins when it left.
   */
  record Merged(
      PackedAnswers answers,
      int[] offsets,
      int owners,
      List<Share> leftOut,
      Coverage coverage,
      long leftAtNanos,
      CriticalPath path) {
    CriticalPath pathSince(long arrivedNanos) {
      return path.afterBatching(leftAtNanos - arrivedNanos);
    }
  }

  /** The tickets of one frame. */
  static final class Batch {
    final Kind kind;
    ClusterMap asOf = ClusterMap.EMPTY;
    final List<Ticket> expired = new ArrayList<>();
    private final List<Ticket> tickets = new ArrayList<>();
    private final List<int[]> places = new ArrayList<>();
    private final List<PackedJob> distinct = new ArrayList<>();
    private final Map<PackedJob, Integer> placeOf;
    private long waitNanos;
    int searches;
    boolean repeat;

    /** By place, the id that a job came with. One that stands for several needs a new id. */
    private final List<@Nullable Long> ids = new ArrayList<>();

    private Batch(Kind kind, int likelyJobs) {
      placeOf = HashMap.newHashMap(likelyJobs);
      this.kind = kind;
    }

    private void add(Ticket ticket, long nowNanos) {
      long leftNanos = ticket.deadline.leftNanos(nowNanos);
      Frame relayed = ticket.relayed;
      if (leftNanos <= 0) {
        expired.add(ticket);
        return;
      }
      int[] own = new int[ticket.jobs.size()];
      for (int i = 0; i < own.length; i++) {
        PackedJob job = ticket.jobs.get(i);
        Integer known = placeOf.putIfAbsent(job, distinct.size());
        own[i] = known == null ? distinct.size() : known;
        Long id = relayed == null ? null : relayed.jobIds()[i];
        if (own[i] == distinct.size()) {
          distinct.add(job);
          ids.add(id);
        } else if (!Objects.equals(id, ids.get(own[i]))) {
          ids.set(own[i], null);
        }
      }
      tickets.add(ticket);
      searches += relayed == null ? 1 : relayed.searches();
      repeat |= relayed != null && relayed.repeat();
      asOf = ticket.asOf.version() >= asOf.version() ? ticket.asOf : asOf;
      places.add(own);
      waitNanos = Math.max(waitNanos, leftNanos);
    }

    int size() {
      return distinct.size();
    }

    boolean isCancelled() {
      for (Ticket ticket : tickets) {
        if (!ticket.deadline.isCancelled()) {
          return false;
        }
      }
      return true;
    }

    long arrivedNanos() {
      return tickets.getFirst().deadline.arrivedNanos;
    }

    /** Until the last of its deadlines. */
    long waitNanos() {
      return waitNanos;
    }

    byte[] packedJobs() {
      var out = new ByteWriter(256 * size());
      distinct.forEach(job -> job.writeTo(out));
      return out.toByteArray();
    }

    /** The cluster's capacity as its asker stated it, or that if it has none. */
    float capacityOr(float own) {
      Frame relayed = tickets.getFirst().relayed;
      return relayed == null ? own : relayed.capacity();
    }

    boolean isRelayed() {
      return tickets.getFirst().relayed != null;
    }

    /** As {@link Frame#jobIds}. */
    long[] jobIds(LongSupplier fresh) {
      long[] all = new long[ids.size()];
      for (int place = 0; place < all.length; place++) {
        Long id = ids.get(place);
        all[place] = id == null ? fresh.getAsLong() : id;
      }
      return all;
    }

    int[] mostHits() {
      int[] most = new int[distinct.size()];
      for (int place = 0; place < most.length; place++) {
        most[place] = distinct.get(place).mostHits();
      }
      return most;
    }

    void answer(Merged merged) {
      for (int i = 0; i < tickets.size(); i++) {
        tickets.get(i).answered.accept(merged, places.get(i));
      }
    }
  }

  private final SequencedMap<Kind, Deque<Ticket>> waiting = new LinkedHashMap<>();
  private int jobs;
  private long bytes;

  /** Returns how many jobs waited before. */
  synchronized int add(Kind kind, Ticket ticket) {
    // There is mostly one kind, which is quicker to compare than to hash.
    Map.Entry<Kind, Deque<Ticket>> newest = waiting.lastEntry();
    (newest != null && newest.getKey().equals(kind)
            ? newest.getValue()
            : waiting.computeIfAbsent(kind, _ -> new ArrayDeque<>()))
        .add(ticket);
    jobs += ticket.jobs.size();
    bytes += ticket.bytes();
    return jobs - ticket.jobs.size();
  }

  synchronized int size() {
    return jobs;
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized int kinds() {
    return waiting.size();
  }

  /** Takes about that many jobs of one kind. Kinds take turns. Some job must be waiting. */
  synchronized Batch take(int most, long nowNanos) {
    Map.Entry<Kind, Deque<Ticket>> oldest = waiting.pollFirstEntry();
    Deque<Ticket> tickets = oldest.getValue();
    var batch = new Batch(oldest.getKey(), Math.min(most, jobs));
    long bytesBefore = bytes;
    while (!tickets.isEmpty() && batch.size() < most && bytesBefore - bytes < FULL_FRAME_BYTES) {
      jobs -= tickets.element().jobs.size();
      bytes -= tickets.element().bytes();
      batch.add(tickets.remove(), nowNanos);
    }
    if (!tickets.isEmpty()) {
      waiting.put(oldest.getKey(), tickets);
    }
    return batch;
  }
}
