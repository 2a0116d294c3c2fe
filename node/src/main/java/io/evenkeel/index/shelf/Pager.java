package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.base.PagedOutBase;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Brings a shelf's bases to its {@link Residence}. Confined to the shelf's thread. */
final class Pager {
  /** A base that no search has wanted for one to two times this long is paged out again. */
  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long RETRY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Searches may hold a fold's sources for so long, and their memory with them. */
  private static final long HELD_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long QUICK_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private final Runnable wake;
  private volatile Residence residence = Residence.IN_MEMORY;
  private CompletableFuture<?> reading = CompletableFuture.completedFuture(null);
  private volatile boolean lacksMemory;
  private long retryAtNanos;
  private long sweepAtNanos;
  private long heldUntilNanos;

  /** Whether memory that is short will soon be free. */
  private boolean awaitsSources;

  Pager(Runnable wake, long nowNanos) {
    this.wake = wake;
    retryAtNanos = nowNanos;
    sweepAtNanos = nowNanos;
    heldUntilNanos = nowNanos;
  }

  /** Hears that a base on disk has replaced its sources, and may need their memory. */
  void sourcesLeft(long nowNanos) {
    if (!pagesOut()) {
      heldUntilNanos = nowNanos + HELD_NANOS;
      retryAtNanos = nowNanos;
    }
  }

  void set(Residence next) {
    residence = next;
  }

  boolean isCold() {
    return residence == Residence.ON_DISK;
  }

  /** Whether its bases are to be paged out. */
  boolean pagesOut() {
    return residence == Residence.NEW_ON_DISK || residence == Residence.ON_DISK;
  }

  /** Whether a fold of so many listings need not give its base memory. Any thread may ask. */
  boolean leavesOnDisk(int listings) {
    return pagesOut()
        || (residence == Residence.THROUGH_DISK && listings > FoldPolicy.MOST_IN_SMALL_BASE);
  }

  /**
   * Returns whether it has exchanged some segment.
   *
   * @param all the shelf's sealed segments
   * @param idle those that no fold reads
   */
  boolean maintain(List<Held> all, List<Held> idle, long nowNanos) throws IOException {
    List<PagedOutBase> out =
        all.stream()
            .map(Held::segment)
            .filter(PagedOutBase.class::isInstance)
            .map(PagedOutBase.class::cast)
            .filter(base -> !base.isResident())
            .toList();
    for (PagedOutBase base : out) {
      if (base.isDamaged()) {
        throw new IOException(base.path() + " is damaged");
      }
    }
    awaitsSources = nowNanos - heldUntilNanos < 0;
    if (pagesOut() || out.isEmpty()) {
      lacksMemory = false;
    } else if (reading.isDone() && (!lacksMemory || nowNanos - retryAtNanos >= 0)) {
      retryAtNanos = nowNanos + (awaitsSources ? QUICK_RETRY_NANOS : RETRY_NANOS);
      startPagingIn(out.getFirst());
    }
    return pagesOut() ? pageOut(idle, nowNanos) : keepPagedIn(idle);
  }

  private void startPagingIn(PagedOutBase base) {
    // The base itself notes damage.
    reading =
        base.pageInSoon()
            .handle((_, failure) -> lacksMemory = failure instanceof NoMemoryException);
    var _ = reading.thenRun(wake);
  }

  private static boolean keepPagedIn(List<Held> idle) throws IOException {
    boolean any = false;
    for (Held held : idle) {
      if (held.segment() instanceof PagedOutBase base && base.isResident()) {
        Base whole = base.pageIn();
        whole.retain();
        held.exchange(whole);
        any = true;
      }
    }
    return any;
  }

  private boolean pageOut(List<Held> idle, long nowNanos) throws IOException {
    if (nowNanos - sweepAtNanos < 0) {
      return false;
    }
    sweepAtNanos = nowNanos + IDLE_NANOS;
    boolean any = false;
    for (Held held : idle) {
      if (held.segment() instanceof Base base
          && !(base instanceof PagedOutBase out && out.takeWanted())
          && base.isResident()
          && (isCold() || base.size() <= FoldPolicy.MOST_IN_SMALL_BASE)
          && base.pagedOut() instanceof PagedOutBase smaller) {
        // Damage must not pass into the copy, whose checksum would then vouch for it.
        if (!base.isIntact(new Cancellation())) {
          smaller.release();
          throw new IOException(base.path() + " is damaged");
        }
        held.exchange(smaller);
        any = true;
      }
    }
    return any;
  }

  /** Whether a base that should be in memory does not fit. */
  boolean lacksMemory() {
    return lacksMemory && !awaitsSources;
  }

  boolean isReading() {
    return !reading.isDone();
  }

  /** Waits until it reads the shelf's files no more. */
  void close() {
    reading.join();
  }
}
