package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ClientMessage.Wanted;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call to read listings. It is built on the caller's thread, and then belongs to the loop. */
public final class PendingRead {
  /** The most source that one call may gather. */
  public static final long MAX_BYTES = Math.min(200L << 20, Runtime.getRuntime().maxMemory() / 8);

  /** The most that all open calls together may gather. */
  private static final long MAX_BYTES_OF_ALL = 2 * MAX_BYTES;

  /** Calls this small always go through: the limit on waiting requests bounds them. */
  private static final long SMALL_BYTES = MAX_BYTES_OF_ALL / 8192;

  private static final int MOST_URGENT_IDS = 200;

  private static final int LISTINGS_AVERAGED = 32;

  /** What all of a router's open calls have gathered, and what they expect to. */
  public static final class Gathered {
    private long bytes;
    private long expectedBytes;
    private long usualListingBytes = 16 << 10;
  }

  /** One id, and how far the asking has got. */
  static final class Lookup {
    final PendingRead read;
    final int slot;
    final String id;
    final long hash;
    final int group;
    ListingCache.@Nullable Kept kept;
    int tries;
    int lastServer = -1;
    long dueNanos;

    private Lookup(PendingRead read, int slot, String id, ClusterMap map) {
      this.read = read;
      this.slot = slot;
      this.id = id;
      hash = Hashes.of(id);
      group = ClusterMap.groupIndex(hash, map.groups().size());
    }

    Wanted wanted() {
      return kept == null ? new Wanted(id, 0, 0) : new Wanted(id, kept.epoch(), kept.position());
    }

    boolean open() {
      return read.results[slot] instanceof ReadResult.Unconfirmed && !read.done.isDone();
    }
  }

  public final CompletableFuture<List<ReadResult>> done = new CompletableFuture<>();
  final long indexId;
  final Excerpt excerpt;
  final long excerptNumber;
  final long deadlineNanos;
  final List<Lookup> lookups;
  private final Gathered gathered;
  private final ReadResult[] results;
  private int unanswered;
  private long bytes;
  private long expectedOfEach;
  private boolean started;

  public PendingRead(
      Gathered gathered,
      ClusterMap map,
      long indexId,
      List<String> ids,
      Excerpt excerpt,
      long excerptNumber,
      long deadlineNanos) {
    this.gathered = gathered;
    this.indexId = indexId;
    this.excerpt = excerpt;
    this.excerptNumber = excerptNumber;
    this.deadlineNanos = deadlineNanos;
    unanswered = ids.size();
    results = new ReadResult[unanswered];
    Arrays.fill(results, ReadResult.UNCONFIRMED);
    lookups = new ArrayList<>(unanswered);
    for (String id : ids) {
      lookups.add(new Lookup(this, lookups.size(), id, map));
    }
  }

  /** Whether its messages keep off the urgent connection. */
  boolean isLarge() {
    return results.length > MOST_URGENT_IDS;
  }

  /** Whether it is likely to be so small that it need not wait for room. */
  boolean looksSmall() {
    return results.length * gathered.usualListingBytes <= SMALL_BYTES;
  }

  /** Whether its likely bytes fit beside those that other calls have asked for and not yet got. */
  boolean hasRoom() {
    return gathered.expectedBytes == 0
        || gathered.expectedBytes + results.length * gathered.usualListingBytes <= MAX_BYTES;
  }

  /** Notes that its ids are being asked for. */
  void start() {
    started = true;
    expectedOfEach = gathered.usualListingBytes;
    gathered.expectedBytes += unanswered * expectedOfEach;
  }

  /** Holds a cached listing until a member confirms it. It counts as gathered. */
  void keep(Lookup lookup, ListingCache.Kept kept) {
    lookup.kept = kept;
    gather(length(kept.found()));
  }

  public void accept(int slot, ReadResult result) {
    results[slot] = result;
    unanswered--;
    gathered.expectedBytes -= expectedOfEach;
    int length = length(result);
    gathered.usualListingBytes += (length - gathered.usualListingBytes) / LISTINGS_AVERAGED;
    ListingCache.Kept kept = lookups.get(slot).kept;
    gather(length - (kept == null ? 0 : length(kept.found())));
    if (unanswered == 0 && !done.isDone()) {
      finish();
    }
  }

  private static int length(ReadResult result) {
    return result instanceof ReadResult.Found(Listing listing)
        ? requireNonNull(listing.source()).length
        : 0;
  }

  /** Gives up if this call is too large, or if it is not small and all together are too large. */
  private void gather(int length) {
    bytes += length;
    gathered.bytes += length;
    if (bytes > MAX_BYTES) {
      fail(
          ApiException.badRequest(
              "the listings asked for exceed the limit of "
                  + (MAX_BYTES >> 20)
                  + " MiB for one request; ask for fewer at a time"));
    } else if (bytes > SMALL_BYTES && gathered.bytes > MAX_BYTES_OF_ALL) {
      failForRoom();
    }
  }

  /** Ends it with what it has, unless it never got its turn. */
  void expire() {
    if (started) {
      finish();
    } else {
      failForRoom();
    }
  }

  private void failForRoom() {
    fail(ApiException.overloaded("too many large reads are under way"));
  }

  void finish() {
    release();
    done.complete(Arrays.asList(results));
  }

  private void fail(ApiException refusal) {
    Arrays.fill(results, ReadResult.UNCONFIRMED);
    release();
    done.completeExceptionally(refusal);
  }

  private void release() {
    gathered.bytes -= bytes;
    gathered.expectedBytes -= unanswered * expectedOfEach;
    bytes = 0;
    expectedOfEach = 0;
    lookups.forEach(lookup -> lookup.kept = null);
  }
}
