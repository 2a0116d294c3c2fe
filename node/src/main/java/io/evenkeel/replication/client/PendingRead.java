package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.cache.Excerpts;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call to read listings. It is built on the caller's thread, and then belongs to the loop. */
final class PendingRead {
  static final int MOST_URGENT_IDS = 200;

  /** A large read asks in rounds, so that no step of it holds up the loop or the network. */
  private static final int IDS_PER_ROUND = 400;

  /** One id, and how far the asking has got. */
  static final class Lookup {
    final PendingRead read;
    final int slot;
    final Wanted wanted;
    final long hash;

    boolean asked;
    int tries;
    int lastServer = -1;

    /**
     * The only message whose refusal or lateness has it asked for again. If an earlier one to the
     * same server could too, its requests would double with each round.
     */
    ReadSender.@Nullable Sent awaited;

    long dueNanos;

    /** Whether every member has been tried, and the last has refused. */
    boolean refused;

    private Lookup(PendingRead read, int slot, Wanted wanted) {
      this.read = read;
      this.slot = slot;
      this.wanted = wanted;
      hash = Hashes.of(wanted.id());
    }

    boolean open() {
      return read.results[slot] instanceof ReadResult.Unconfirmed && !read.done.isDone();
    }
  }

  final CompletableFuture<List<ReadResult>> done = new CompletableFuture<>();
  final long indexId;
  final Excerpts.Known excerpt;
  final ReadDeadline deadline;
  final MemoryBudget.Claim payer;

  private final Queue<Lookup> unasked;
  private final ReadResult[] results;
  private final BitSet unanswering = new BitSet(0);
  private int unanswered;
  private int asked;
  private int askedInRound;
  private long bytes;
  private boolean progressed;

  /** Null while it waits for room. */
  private ReadRoom.@Nullable Place place;

  PendingRead(
      long indexId,
      List<Wanted> ids,
      Excerpts.Known excerpt,
      ReadDeadline deadline,
      MemoryBudget.Claim payer) {
    this.payer = payer;
    this.indexId = indexId;
    this.excerpt = excerpt;
    this.deadline = deadline;
    unanswered = ids.size();
    results = new ReadResult[unanswered];
    Arrays.fill(results, ReadResult.UNCONFIRMED);
    unasked = new ArrayDeque<>(unanswered);
    for (Wanted id : ids) {
      unasked.add(new Lookup(this, unasked.size(), id));
    }
  }

  /** Whether its messages keep off the urgent connection. */
  boolean isLarge() {
    return results.length > MOST_URGENT_IDS;
  }

  long likelyBytes() {
    return excerpt.likelyBytes(results.length);
  }

  /** It fails here if the guess does not fit. */
  void start(ReadRoom.Place given, long guessedBytes) {
    place = given;
    progressed = true;
    charge(guessedBytes);
  }

  /**
   * The next id to ask for, once its likely bytes are charged. Null if there is none, or if a large
   * read must first get some of what it has asked for.
   */
  @Nullable Lookup nextToAsk() {
    while (!unasked.isEmpty() && !unasked.element().open()) {
      unasked.remove();
    }
    long expected = excerpt.likelyBytes(asked + 1);
    askedInRound = hasEndedARound() ? 0 : askedInRound;
    if (unasked.isEmpty()
        || askedInRound == IDS_PER_ROUND
        || (asked > 0 && !requireNonNull(place).mayExpect(expected))) {
      return null;
    }
    charge(bytes + expected);
    asked++;
    askedInRound++;
    unasked.element().asked = true;
    return done.isDone() ? null : unasked.remove();
  }

  boolean hasUnasked() {
    return !unasked.isEmpty();
  }

  /** Asks for the ids of a group that does not answer after all others. */
  void putLast(int group, Ranges ranges) {
    if (hasUnasked() && !unanswering.get(group)) {
      unanswering.set(group);
      var last = new ArrayList<Lookup>();
      unasked.removeIf(each -> ranges.groupOf(each.hash) == group && last.add(each));
      unasked.addAll(last);
    }
  }

  /** Takes back an id that has no answer yet, to ask for it after the others. */
  void askAgain(Lookup lookup) {
    settle(lookup);
    lookup.tries = 0;
    lookup.lastServer = -1;
    lookup.awaited = null;
    unasked.add(lookup);
  }

  private void settle(Lookup lookup) {
    asked -= lookup.asked ? 1 : 0;
    lookup.asked = false;
  }

  /** Whether a full round has been asked for and answered. */
  boolean hasEndedARound() {
    return asked == 0 && askedInRound == IDS_PER_ROUND;
  }

  void accept(Lookup lookup, ReadResult result) {
    results[lookup.slot] = result;
    unanswered--;
    progressed = true;
    settle(lookup);
    if (result instanceof ReadResult.Found) {
      excerpt.saw(bytesOf(result));
    }
    bytes += bytesOf(result);
    charge(bytes);
    if (unanswered == 0) {
      finish();
    }
  }

  private static long bytesOf(ReadResult result) {
    return result instanceof ReadResult.Found(Listing listing) ? listing.bytes() : 0;
  }

  private void charge(long atLeast) {
    try {
      requireNonNull(place).hold(atLeast);
    } catch (ApiException refusal) {
      fail(refusal);
    }
  }

  /** Whether it has got its room or a result since the last call. */
  boolean takeProgressed() {
    boolean did = progressed;
    progressed = false;
    return did;
  }

  /** Ends it with what it has, unless it never got its turn. */
  void expire() {
    if (place == null) {
      fail(MemoryBudget.full());
    } else {
      finish();
    }
  }

  void finish() {
    release();
    done.complete(Arrays.asList(results));
  }

  private void fail(ApiException refusal) {
    if (!done.isDone()) {
      Arrays.fill(results, ReadResult.UNCONFIRMED);
      release();
      done.completeExceptionally(refusal);
    }
  }

  private void release() {
    if (place != null) {
      place.leave();
    }
  }
}
