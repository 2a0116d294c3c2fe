package io.evenkeel.store;

import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replaced versions that pinned views need, and the {@link Pin}s that ask for them.
 *
 * <p>Both are rows of a group's copy. A version is kept in the batch that replaces it, so a crash
 * cannot part them. They go along when the group is copied or split, and are deleted with it. Pins
 * are not logged, so a view can be opened while no group takes writes.
 *
 * <p>Thread-safe. Pins change only on the disk's thread, in turn with the applying of entries.
 */
public final class PinnedVersions {
  static final Codec<Pin> PIN = Codec.of(Pin.class);

  /** A version, and the sequence number of the write that replaced it. */
  public record Kept(Listing listing, long replacedAt) {}

  /** What is in memory of one slot. It has every pin that the disk does. */
  private static final class Copy {
    final Map<Long, Pin> pins = new ConcurrentHashMap<>();

    /** Those of the last batch that was made, which reads may not show yet. */
    volatile Marks marks = Marks.NONE;

    /** About how much it keeps. A sweep counts that anew. */
    final AtomicLong bytes = new AtomicLong();

    volatile boolean hasVersions;

    /** Whether a pin has gone since the last sweep began. */
    volatile boolean unswept;

    boolean needs(Kept kept) {
      for (Pin pin : pins.values()) {
        if (pin.indexId() == kept.listing.indexId()
            && pin.needs(kept.listing.seqNo(), kept.replacedAt)) {
          return true;
        }
      }
      return false;
    }
  }

  private final RecordStore store;
  private final Map<Integer, Copy> bySlot = new ConcurrentHashMap<>();

  PinnedVersions(RecordStore store) {
    this.store = store;
  }

  private Copy in(int slot) {
    return bySlot.computeIfAbsent(slot, _ -> new Copy());
  }

  /** Reads a slot's pins, before anything is applied to it. */
  void load(int slot) {
    var copy = new Copy();
    stored(slot).forEach(pin -> copy.pins.put(pin.view(), pin));
    try (Disk.Cursor rows = versionsIn(slot, Keys.of(slot, Keys.PINNED))) {
      copy.hasVersions = rows.next() != null;
      copy.unswept = copy.hasVersions;
    }
    bySlot.put(slot, copy);
    forget(Keys.besides(slot));
  }

  void forget(int slot) {
    bySlot.remove(slot);
  }

  /** The pins that the disk shows. */
  List<Pin> stored(int slot) {
    var pins = new ArrayList<Pin>();
    try (Disk.Cursor rows = store.cursor(Keys.of(slot, Keys.PIN), Keys.of(slot, Keys.PIN + 1))) {
      for (Disk.Row row; (row = rows.next()) != null; ) {
        pins.add(store.decode(PIN, row.value()));
      }
    }
    return pins;
  }

  private Disk.Cursor versionsIn(int slot, byte[] from) {
    return store.cursor(from, Keys.of(slot, Keys.PINNED + 1));
  }

  /** Adds the step that keeps a version which the batch replaces, if a pin needs that. */
  void replacing(int slot, Listing before, long replacedAt, List<Disk.Step> batch) {
    Copy copy = in(slot);
    if (!copy.pins.isEmpty()) {
      keep(slot, copy, new Kept(before, replacedAt), batch);
    }
  }

  private void keep(int slot, Copy copy, Kept kept, List<Disk.Step> batch) {
    if (copy.needs(kept)) {
      batch.add(RecordStore.put(keyOf(slot, kept), store.compressor.encode(kept.listing)));
      copy.bytes.addAndGet(kept.listing.bytes());
      copy.hasVersions = true;
    }
  }

  /** Notes that a batch has been made which leaves the slot with those marks. */
  void applying(int slot, Marks marks) {
    in(slot).marks = marks;
  }

  static byte[] keyOf(int slot, long view) {
    return Keys.of(slot, Keys.PIN, 0, view);
  }

  private static byte[] keyOf(int slot, Kept kept) {
    return Keys.of(slot, Keys.PINNED, kept.listing.indexId(), kept.listing.hash(), kept.replacedAt);
  }

  static Disk.Step rowOf(int slot, Pin pin) {
    return RecordStore.put(keyOf(slot, pin.view()), PIN.encode(pin));
  }

  static Kept keptIn(RecordStore store, Disk.Row row) {
    return new Kept(store.listingIn(row.value()), replacedAt(row));
  }

  static long replacedAt(Disk.Row row) {
    return Keys.number(row.key(), 2);
  }

  /** The groups that have pins, or versions left over from them. */
  public List<Integer> groups() {
    return bySlot.entrySet().stream()
        .filter(each -> !each.getValue().pins.isEmpty() || each.getValue().hasVersions)
        .map(each -> Keys.groupIn(each.getKey()))
        .distinct()
        .sorted()
        .toList();
  }

  public Collection<Pin> pins(int group) {
    return List.copyOf(in(store.slot(group)).pins.values());
  }

  public @Nullable Pin pin(int group, long view) {
    return in(store.slot(group)).pins.get(view);
  }

  /** About the size of all the versions that are kept. */
  public long bytes() {
    return bySlot.values().stream().mapToLong(copy -> copy.bytes.get()).sum();
  }

  /**
   * Pins a view on the group's copy, if there is one, or tells its pin the span. It completes once
   * reads show that.
   *
   * @param depth that of the range which the span is of. A copy that has yet to split so far is not
   *     told the span, since its other half would inherit that and has its own
   */
  public CompletableFuture<Void> pin(
      int group, long view, long indexId, Pin.Span span, int depth, long keepMillis) {
    return write(
        () -> {
          int slot = store.slot(group);
          GroupState state = store.state(group);
          if (state == null) {
            return List.of();
          }
          Copy copy = in(slot);
          Pin known = copy.pins.get(view);
          boolean fits = state.depth() >= depth;
          Pin pin;
          if (known != null && !fits) {
            return List.of();
          } else if (known == null || (span.hasEnd() && known.span().end() < span.end())) {
            long next = Math.max(state.marks().nextSeqNo(indexId), copy.marks.nextSeqNo(indexId));
            pin = new Pin(view, indexId, fits ? span : Pin.Span.OPEN, next, false, keepMillis);
          } else {
            pin = known.narrowedTo(span, keepMillis);
          }
          copy.pins.put(view, pin);
          return List.of(rowOf(slot, pin));
        });
  }

  /**
   * Adds versions from another copy for a pin, and after the last of them notes that it has all.
   * Nothing is written if the pin has changed.
   */
  public CompletableFuture<Void> add(int group, Pin pin, List<Kept> versions, boolean last) {
    return write(
        () -> {
          int slot = store.slot(group);
          Copy copy = in(slot);
          var steps = new ArrayList<Disk.Step>();
          if (isStill(pin, copy.pins.get(pin.view()))) {
            versions.forEach(kept -> keep(slot, copy, kept, steps));
            if (last) {
              Pin whole = pin.withFetched(true);
              copy.pins.put(pin.view(), whole);
              steps.add(rowOf(slot, whole));
            }
          }
          return steps;
        });
  }

  @SuppressWarnings("ReferenceEquality") // An equal one may be of a copy that came meanwhile.
  private static boolean isStill(Pin pin, @Nullable Pin now) {
    return pin == now;
  }

  /** Removes those views' pins. The last takes all versions along, and others leave a sweep due. */
  public CompletableFuture<Void> unpin(int group, Set<Long> views) {
    return write(
        () -> {
          int slot = store.slot(group);
          Copy copy = in(slot);
          var steps = new ArrayList<Disk.Step>();
          for (long view : views) {
            if (copy.pins.remove(view) != null) {
              steps.add(RecordStore.delete(keyOf(slot, view)));
              copy.unswept = copy.hasVersions;
            }
          }
          if (copy.pins.isEmpty() && copy.hasVersions) {
            steps.add(
                RecordStore.delete(Keys.of(slot, Keys.PINNED), Keys.of(slot, Keys.PINNED + 1)));
            copy.bytes.set(0);
            copy.hasVersions = false;
            copy.unswept = false;
          }
          return steps;
        });
  }

  private CompletableFuture<Void> write(Supplier<List<Disk.Step>> batch) {
    var visible = new CompletableFuture<Void>();
    store.disk().submit(batch, false, () -> visible.complete(null));
    return visible;
  }

  /** Begins a sweep of the group, or returns null if none is due. */
  public @Nullable Sweep sweep(int group) {
    int slot = store.slot(group);
    return in(slot).unswept ? new Sweep(slot, in(slot)) : null;
  }

  /** One pass that deletes the versions which no pin needs. For one thread at a time. */
  public final class Sweep {
    private final int slot;
    private final Copy copy;
    private final long bytesAtFirst;
    private byte[] next;
    private long keptBytes;

    private Sweep(int slot, Copy copy) {
      this.slot = slot;
      this.copy = copy;
      copy.unswept = false;
      bytesAtFirst = copy.bytes.get();
      next = Keys.of(slot, Keys.PINNED);
    }

    /** Reads about that many bytes, and says whether there is more. */
    public boolean step(long bytes) {
      var unneeded = new ArrayList<Kept>();
      Disk.Row row;
      try (Disk.Cursor rows = versionsIn(slot, next)) {
        for (long left = bytes; (row = rows.next()) != null && left > 0; ) {
          Kept kept = keptIn(store, row);
          left -= kept.listing.bytes();
          if (copy.needs(kept)) {
            keptBytes += kept.listing.bytes();
          } else {
            unneeded.add(kept);
          }
        }
      }
      boolean more = row != null;
      next = row == null ? next : row.key();
      var _ = write(() -> delete(unneeded, more));
      return more;
    }

    /** A pin may have come since they were read. */
    private List<Disk.Step> delete(List<Kept> unneeded, boolean more) {
      if (!copy.equals(bySlot.get(slot))) {
        return List.of();
      }
      if (!more && copy.hasVersions) {
        copy.bytes.updateAndGet(now -> keptBytes + Math.max(0, now - bytesAtFirst));
      }
      return unneeded.stream()
          .filter(kept -> !copy.needs(kept))
          .map(kept -> RecordStore.delete(keyOf(slot, kept)))
          .toList();
    }
  }
}
