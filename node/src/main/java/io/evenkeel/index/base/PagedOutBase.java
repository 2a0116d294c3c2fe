package io.evenkeel.index.base;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.Sight;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.LuceneLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A base of which only the ids and rows are in memory, which is all that edits and deletes read.
 * Whoever first asks for its fields <em>pages it in</em>: reads and checks its whole file. They
 * then stay for as long as it is held. If that fails, it throws {@link UncheckedIOException}.
 * Thread-safe.
 */
public final class PagedOutBase extends Base {
  /** A search may come to wait for one of these threads, so they do not give way. */
  private static final Executor READERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("page-in").daemon().factory());

  private final long heapToFold;
  private final AtomicReference<CompletableFuture<?>> reading =
      new AtomicReference<>(CompletableFuture.completedFuture(null));
  private final AtomicBoolean wanted = new AtomicBoolean();
  private volatile @Nullable Base whole;
  private volatile boolean damaged;
  private volatile boolean discarded;

  PagedOutBase(BaseFile tail, Contents contents) {
    super(tail, contents.idsAndRows(), new AtomicInteger(1));
    heapToFold = heapToFold(contents);
  }

  private static long heapToFold(Contents contents) {
    long most = 0;
    for (Contents.Terms field : contents.terms()) {
      long spelled = field.dictionary().starts() - field.dictionary().spellings();
      most = Math.max(most, heapToFoldTerms(field.keys().terms(), spelled));
    }
    for (Contents.Numbers field : contents.numbers()) {
      most = Math.max(most, heapToFoldValues(field.count()));
    }
    return Math.max(
        most, contents.nested().stream().mapToLong(part -> heapToFold(part.contents())).sum());
  }

  /** The same slots with all their fields. It lasts as long as this does, unless it is retained. */
  public Base pageIn() throws IOException {
    Base known = whole;
    return known != null ? known : read();
  }

  /** Pages it in on another thread, and fails with the {@link IOException} if that does. */
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  public CompletableFuture<?> pageInSoon() {
    var own = new CompletableFuture<Void>();
    CompletableFuture<?> current = reading.updateAndGet(last -> last.isDone() ? own : last);
    if (current == own) {
      retain();
      Platform.threads(READERS).execute(() -> pageInFor(own));
    }
    return current;
  }

  private void pageInFor(CompletableFuture<Void> done) {
    try {
      try {
        pageIn();
      } finally {
        release();
      }
      done.complete(null);
    } catch (IOException | RuntimeException | Error e) {
      done.completeExceptionally(e);
    }
  }

  private synchronized Base read() throws IOException {
    Base known = whole;
    if (known == null) {
      try {
        known = open(path(), new Cancellation());
      } catch (IOException e) {
        damaged |= !(e instanceof NoMemoryException);
        throw e;
      }
      if (known.file().checksum() != file().checksum()) {
        known.release();
        damaged = true;
        throw Footer.unusable(path());
      }
      whole = known;
    }
    return known;
  }

  private Base fields() {
    try {
      return pageIn();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isResident() {
    return whole != null;
  }

  /** Whether paging it in has shown that its file is of no use. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Whether a search has been shown any of its slots since the last call. */
  public boolean takeWanted() {
    return wanted.getAndSet(false);
  }

  @Override
  public Sight sight(Selection selection) {
    Sight sight = super.sight(selection);
    Slots seen = sight.slots();
    if (seen == null || !seen.isEmpty()) {
      wanted.set(true);
    }
    return sight;
  }

  /** While it is not paged in, this reads its file. */
  @Override
  public boolean isIntact(Cancellation cancellation) {
    Base known = whole;
    return super.isIntact(cancellation)
        && (known != null ? known.isIntact(cancellation) : file().isIntactOnDisk(cancellation));
  }

  @Override
  public TermField ids() {
    return Objects.requireNonNull(super.termFields().get(LuceneLayout.ID));
  }

  @Override
  public Map<String, TermField> termFields() {
    return fields().termFields();
  }

  @Override
  public Map<String, NumberField> numberFields() {
    return fields().numberFields();
  }

  @Override
  public Map<String, VectorField> vectorFields() {
    return fields().vectorFields();
  }

  @Override
  public Map<String, List<Children>> children() {
    return fields().children();
  }

  @Override
  public long heapToFold() {
    return heapToFold;
  }

  /** Those who still hold it may yet page it in, so its file may have to outlast them. */
  @Override
  public void discard() {
    if (isResident()) {
      super.discard();
    } else {
      discarded = true;
      release();
    }
  }

  @Override
  void close() {
    super.close();
    Base known = whole;
    if (known != null) {
      known.release();
    }
    if (discarded) {
      BaseFile.CLOSER.execute(() -> IOUtils.deleteFilesIgnoringExceptions(path()));
    }
  }
}
